"""Full attributes, notes, dead snapshots and silent connections, amid a rolling upgrade."""
from lib import *
import upwell, numpy as np, socket
def story(site):
    site.binary = old(); site.found(3, checkpoint_interval="1h"); c = site.connect(timeout=15); n = [0]
    def t(label, f):
        try: f(); return label + " ok"
        except upwell.Error as e: return f"{label} {type(e).__name__}"
    def fill(x):
        lo, hi = 520000, 524300
        while lo < hi - 1:
            mid = (lo + hi) // 2
            try: x.attrs["big"] = "x" * mid; lo = mid
            except upwell.LimitExceeded: hi = mid
        return lo
    def round_():
        n[0] += 1; g = f"g{n[0]}"
        a = c.create_array(g + "/m/v", (2, 4), "f4", dims=("time", "x")); c.create_array(g + "/time", (2,), "i8", dims=("time",))
        lo = fill(c[g]); c[g].keep_history(None)
        say(site.levels(), lo, t("steps", lambda: c[g].set_steps("time")), t("publish", lambda: c[g].publish(0)), t("retain", lambda: c[g].retain(5)),
            t("finish", lambda: c[g].finish()), t("rename", lambda: c.rename(g, g + "r")), t("flush", c.flush), t("backup", lambda: site.run("backup", site.top / "b")))
        name = g + "r" if g + "r" in c else g
        say(" restore:", site.run("restore", site.top / "b", name, "--as", name + "c", check=False).text[:200])
    round_(); site.binary = NEW
    for m in site.machines: site.restart("node", m); round_()
    for name in "g1", "g1r", "g2", "g2r":
        if name in c: say(name, t("rename", lambda: c.rename(name, name + "z")), site.run("restore", site.top / "b", name, "--as", name + "d", check=False).text[:200])
    say(site.status()["summary"], [l for m in site.machines for l in site.log(f"node-{m}").splitlines() if " error " in l or "critical" in l][:5])
main(story)
