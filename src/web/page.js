// Fills the status page. Whatever comes from the cluster is set as text, never as markup.
"use strict";

const DASHBOARD_PERIOD_MS = 2000;
const MAP_PERIOD_MS = 6000;
const SVG = "http://www.w3.org/2000/svg";

const byId = (id) => document.getElementById(id);

function element(tag, ...children) {
  const made = document.createElement(tag);
  made.append(...children);
  return made;
}

function shape(tag, attributes, ...children) {
  const made = document.createElementNS(SVG, tag);
  for (const [name, value] of Object.entries(attributes)) made.setAttribute(name, value);
  made.append(...children);
  return made;
}

class Refused extends Error {}

async function ask(path, typed = null) {
  const token = encodeURI(typed ?? sessionStorage.getItem("session") ?? "");
  const response = await fetch(path, {
    headers: { Authorization: `Bearer ${token}` },
    signal: AbortSignal.timeout(15000),
  });
  if (response.status === 401) {
    throw new Refused(typed ? "This cluster does not know that token." : token && "Enter your token again.");
  }
  if (!response.ok) throw new Error(await response.text());
  return response.json();
}

function showDashboard({ safe, healthy, summary, period, figures, nodes, loads, sweeps }) {
  const row = (tag, cells) => element("tr", ...cells.map((cell) => element(tag, cell)));
  const rows = (table) => table.map((cells, i) => row(i === 0 ? "th" : "td", cells));
  const items = (texts) => texts.map((text) => element("li", text));
  byId("summary").className = healthy ? "good" : safe ? "warn" : "bad";
  byId("summary").replaceChildren(...items(summary));
  byId("period").textContent = period;
  byId("figures").replaceChildren(
    ...figures.map(([label, value]) => element("div", element("dt", label), element("dd", value))),
  );
  byId("nodes").replaceChildren(...rows(nodes));
  byId("loads").replaceChildren(...rows(loads.length > 0 ? loads : [["Nobody at the moment."]]));
  byId("sweeps").replaceChildren(...items(sweeps.length > 0 ? sweeps : ["None at the moment."]));
}

// One column for each bin of steps, stacked from memory at the bottom.
function column(bin, x, order) {
  const { start, stop, chunks, memory, disk, dropped } = bin;
  const cached = { memory, disk, [dropped ? "dropped" : "archive"]: chunks - memory - disk };
  const label = `${order} ${start}:${stop}: ${memory} of ${chunks} chunks in memory, ${disk} on disk`;
  const group = shape("g", {}, shape("title", {}, label));
  let y = 1;
  for (const [tier, count] of Object.entries(cached)) {
    if (count <= 0) continue;
    const height = count / chunks;
    y -= height;
    group.append(shape("rect", { class: tier, x, y, width: 1, height }));
  }
  return group;
}

function showMap({ order, latest, silent_nodes: silent, bins }, note = "") {
  byId("map").setAttribute("viewBox", `0 0 ${Math.max(bins.length, 1)} 1`);
  byId("map").replaceChildren(...bins.map((bin, x) => column(bin, x, order)));
  const end = bins.at(-1)?.stop;
  const ticks = end ? [`${order} 0`, end / 4, end / 2, (3 * end) / 4, end] : [];
  byId("axis").replaceChildren(
    ...ticks.filter((tick, i) => i % 4 === 0 || end % 4 === 0).map((tick) => element("span", tick)),
  );
  if (latest != null) note += `Newest published step: ${latest}. `;
  if (silent > 0) note += `Nodes that did not answer: ${silent}.`;
  byId("map-note").textContent = note;
}

let listed = "";

async function refreshMap() {
  const chooser = byId("array");
  try {
    const arrays = await ask("api/arrays");
    if (JSON.stringify(arrays) !== listed) {
      listed = JSON.stringify(arrays);
      const chosen = chooser.value;
      chooser.replaceChildren();
      for (const { id, name } of arrays) chooser.add(new Option(name, id, false, id === chosen));
    }
    const id = chooser.value;
    if (!id) return showMap({ bins: [] }, "There are no arrays yet.");
    const map = await ask(`api/tiers/${id}`);
    if (id === chooser.value) showMap(map);
  } catch (error) {
    showMap({ bins: [] }, error.message);
  }
}

// A token that was just typed is sent once, and exchanged for a session.
async function refreshDashboard(typed = null) {
  let trouble = null;
  try {
    if (typed) sessionStorage.setItem("session", await ask("api/session", typed));
    showDashboard(await ask("api/dashboard"));
  } catch (error) {
    trouble = error;
  }
  const refused = trouble instanceof Refused;
  byId("login").hidden = !refused;
  if (refused || !trouble) byId("cluster").hidden = refused;
  byId("cluster").classList.toggle("stale", trouble !== null);
  byId("trouble").hidden = !trouble?.message;
  byId("trouble").textContent = refused ? trouble.message : `No fresh figures: ${trouble?.message}`;
}

async function repeat(refresh, periodMs) {
  if (!document.hidden && byId("login").hidden) await refresh();
  setTimeout(repeat, periodMs, refresh, periodMs);
}

byId("host").textContent = location.host;
byId("array").addEventListener("change", refreshMap);
byId("login").addEventListener("submit", async (event) => {
  event.preventDefault();
  const typed = byId("token").value.trim();
  byId("token").value = "";
  await refreshDashboard(typed);
  refreshMap();
});
repeat(refreshDashboard, DASHBOARD_PERIOD_MS);
repeat(refreshMap, MAP_PERIOD_MS);
