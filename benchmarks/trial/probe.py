"""A trial's probe: the row capacity/*, with a timeline of counters. Run it in a PID namespace."""
import argparse, collections, contextlib, dataclasses, io, json, os, re, subprocess, sys, threading, time
from pathlib import Path
sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
import replay
from driver import figures
from driver.upwell_store import UpwellOverTls
from generators.sizes import SIZES
from support import command
from workloads import generate

CORES = sorted(os.sched_getaffinity(0))
samples, perf_out, all_calls = [], [], []
STEP = 5

def pin(cores):
    for _ in range(2):
        for task in Path("/proc").glob("[0-9]*/task/*"):
            with contextlib.suppress(OSError):
                os.sched_setaffinity(int(task.name), cores)

def sample(address):
    s = collections.Counter(t=time.monotonic())
    for row in map(str.split, open("/proc/stat")):
        if row[0][3:].isdigit() and row[0].startswith("cpu") and int(row[0][3:]) in CORES:
            s["idle"] += int(row[4]) / 100; s["iow"] += int(row[5]) / 100; s["steal"] += int(row[8]) / 100
            s["sys"] += (int(row[3]) + int(row[6]) + int(row[7])) / 100
        if row[0] == "ctxt": s["ctxt"] = int(row[1])
    for row in map(str.split, open("/proc/vmstat")):
        if row[0] in ("pgfault", "thp_fault_alloc"): s[row[0]] = int(row[1])
    for path in Path("/proc").glob("[0-9]*/stat"):
        with contextlib.suppress(OSError, IndexError):
            name, rest = path.read_text().split("(", 1)[1].rsplit(")", 1)
            f = rest.split()
            group = "job" if name.startswith("python") else "node" if name.startswith("upwell") else "oth"
            s[group] += (int(f[11]) + int(f[12])) / 100
            s[group + "rss"] += int(f[21]) * 4096
    with contextlib.suppress(Exception):
        s.update({k: v for k, v in command.status(address)["totals"].items() if isinstance(v, int)})
    return s

def watch(address, origin):
    until = lambda t: time.sleep(max(0, origin + t - time.monotonic()))
    if args.take:
        def take():
            until(20); pin(CORES[: len(CORES) // 4]); until(25); pin(CORES)
        threading.Thread(target=take, daemon=True).start()
    if args.perf:
        def perf():
            until(args.perf)
            subprocess.run(f"perf record -q -F 199 -C {','.join(map(str, CORES))} {'-g' * args.g} -o {args.out} sleep 5 >/dev/null 2>&1", shell=True)
        threading.Thread(target=perf, daemon=True).start()
    for t in range(5, args.seconds + 1, STEP):
        until(t - 0.3)
        samples.append(sample(address))

class Probed(UpwellOverTls):
    pass

def main():
    global args
    p = argparse.ArgumentParser()
    p.add_argument("--jobs", type=float, default=32); p.add_argument("--seed", type=int, default=1)
    p.add_argument("--work", default="/dev/shm"); p.add_argument("--take", action="store_true")
    p.add_argument("--perf", type=int); p.add_argument("--g", action="store_true"); p.add_argument("--out", default="/tmp/perf.data")
    p.add_argument("--half", type=int, nargs="?", const=80); p.add_argument("--seconds", type=int, default=45)
    p.add_argument("--top", type=int, default=30); p.add_argument("--brief", action="store_true"); p.add_argument("--counters", action="store_true")
    args = p.parse_args()
    began = time.monotonic()
    jobs = int(args.jobs * len(CORES))
    size = dataclasses.replace(SIZES["real"].with_readers(jobs), forecast_ms=1000 * args.seconds)
    if args.half: size = dataclasses.replace(size, steps=args.half, memory_mib=224, rank_grid=(8, 16))
    work = Path(args.work); work.mkdir(parents=True, exist_ok=True)
    (work / "w.jsonl").write_text(generate("forecast", size, args.seed, 1.2))
    throttle = replay.Archive.throttle
    stores = []
    prepare = UpwellOverTls.prepare
    def prepared(self):
        prepare(self); stores.append(self); print(f"prep {time.monotonic() - began:.0f}s", end=" ")
    UpwellOverTls.prepare = prepared
    def throttled(self, *, on):
        throttle(self, on=on)
        if on: threading.Thread(target=watch, args=(stores[0].address, time.monotonic() + 1), daemon=True).start()
    replay.Archive.throttle = throttled
    report = replay.report
    replay.report = lambda calls, *rest: (all_calls.extend(calls), report(calls, *rest))[1]
    sys.argv = ["replay", str(work / "w.jsonl"), "--work", str(work), "--store=upwell-tls", f"--processes={max(1, jobs // 8)}"]
    out = io.StringIO()
    with contextlib.redirect_stdout(out), contextlib.suppress(SystemExit):
        replay.main()
    head = out.getvalue().splitlines()[-1]
    run = json.loads(head[head.index("{"):])
    warm = min(30, args.seconds // 3)
    rate = run["timed_reads"] / (run["length_s"] - warm)
    reads = [c for c in all_calls if c.step is None]
    inside = sum(warm <= c.begin < args.seconds for c in reads) / (args.seconds - warm)
    print(f"{head[:head.index('{')]}all {time.monotonic() - began:.0f}s stall {100 * run['stall_share']:.2f} r/s {rate:.0f} ({inside:.0f}) ms/r {1000 * run['busy_cores'] / rate:.1f} len {run['length_s']} step {run['step_ms']['p50']:.0f} wait {run['wait_ms']['p50']:.1f}/{run['wait_ms']['p99']:.0f}/{run['wait_ms']['max']:.0f} bad {run['failed_ops']},{run['wrong_reads']},{run['lost_cells']}")
    timed = [c for c in reads if c.begin >= warm]
    total = sum(c.end - c.begin for c in timed)
    seen, nth = collections.Counter(), {}
    for c in reads: nth[id(c)] = seen[c.client]; seen[c.client] += 1
    by = collections.Counter()
    for c in timed:
        by[c.kind if c.kind in ("newest", "history") else "first" if nth[id(c)] == 0 else "2-4" if nth[id(c)] < 4 else "later"] += c.end - c.begin
    print("wait%", *(f"{k}:{100 * v / total:.0f}" for k, v in by.most_common()), f"burst:{100 * sum(c.end - c.begin for c in timed if c.begin % 5 < 1) / total:.0f}")
    if args.brief:
        print("by5", *(f"{100 * v:.1f}" for t, v in run["stall_share_from"].items() if v is not None and int(t) < args.seconds))
        samples[:] = samples[warm // STEP - 1], samples[-1]
    print("t stall r/s|node job oth sys idle iow st|kcs kflt thp rssG|req thr% help can|ahd vain dsk arc cp unus")
    for i, (a, b) in enumerate(zip(samples, samples[1:])):
        t0, t1 = (warm, args.seconds) if args.brief else (5 + STEP * i, 5 + STEP * (i + 1))
        d = lambda k, unit=1: (b[k] - a[k]) / (b["t"] - a["t"]) / unit
        w = [c for c in reads if t0 <= c.begin < t1]
        stall = figures.read_figures(w, 0)["stall_share"] or 0
        mb = " ".join(f"{d(k, 1e6):.0f}" for k in "read_ahead_bytes read_ahead_vain_bytes_now disk_read_bytes archive_read_bytes copied_bytes prefetch_unused_bytes".split())
        cpu = " ".join(f"{d(k):.1f}" for k in "node job oth sys idle iow steal".split())
        print(f"{t0} {100 * stall:.1f} {len(w) / (t1 - t0):.0f}|{cpu}|{d('ctxt', 1e3):.0f} {d('pgfault', 1e3):.0f} {d('thp_fault_alloc'):.0f} {b['jobrss'] / 1e9:.0f}|{d('read_requests'):.0f} {100 * d('reads_already_there') * (t1 - t0) / max(1, len(w)):.0f} {d('helped_reads'):.0f} {d('cancelled_requests'):.0f}|{mb}")
    extra = {k: run["store_timed"].get(k, 0) for k in "expulsions takeovers busy_reads barrier_reads notary_reads lapsed_grants mirrored_bytes".split()}
    print(*(f"{k[:6]}={v}" for k, v in extra.items() if v))
    if args.counters: print({k: v for k, v in run["store_timed"].items() if v and "_le_" not in k})
    if args.perf:
        for keys, n in ("comm", 9), ("comm,sym", args.top):
            text = subprocess.run(f"perf report -i {args.out} --no-children -g none --sort {keys} --stdio -q 2>/dev/null", shell=True, capture_output=True, text=True).stdout
            lines = [re.sub(r"\s+", " ", re.sub(r"\[[.k]\]|upwell::|upwell-|\(anonymous namespace\)::|%", "", l)).strip()[:44] for l in text.splitlines() if l.strip()]
            print("; ".join(lines[:n]))

if __name__ == "__main__":
    main()
