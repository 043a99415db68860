"""probe: restores of odd arrays"""
from lib import *
import upwell, numpy as np
def story(site):
    c = site.up("--memory=256MiB", "--disk=400MiB"); two = Site(site.top / "two"); d = two.up("--shards=7", "--memory=256MiB", "--disk=400MiB"); cases = {}
    def case(name, make, read=lambda a: a[...]):
        try: make(name); cases[name] = read
        except Exception as e: say("cannot make", name[:30], repr(e)[:200])
    def put(name, v, **k):
        a = c.create_array(name, np.shape(v), k.pop("dtype", None) or np.asarray(v).dtype, **k); a[...] = v; return a
    case("scalar", lambda n: put(n, np.float64(3)))
    case("empty", lambda n: c.create_array(n, (3, 0), "i4"))
    case("empty2", lambda n: c.create_array(n, (0, 3), "i4"))
    case("text", lambda n: put(n, np.array(["abc", "ü€", ""], "U5")))
    case("dates", lambda n: put(n, np.array(["2027-01-01", "NaT"], "M8[s]")))
    case("bools", lambda n: put(n, np.array([True, False])))
    case("eight", lambda n: put(n, np.arange(3**8).reshape((3,) * 8), chunks=(2,) * 8))
    case("negzero", lambda n: put(n, np.array([-0., -0., 0., np.nan]), chunks=(2,), fill_value=0), lambda a: a[:].view("u8"))
    case("round", lambda n: put(n, np.random.rand(5, 5).astype("f4"), keep_bits=4))
    case("order", lambda n: put(n, np.random.rand(5, 5), dims=("a", "b"), order="b", chunks=(2, 3)).drop(slice(0, 2)), lambda a: a[:, 2:])
    def sparse(n): a = c.create_array(n, (2**48,), "u1", chunks=(2**18,)); a[2**48 - 2**18 - 5 :][:0]; a[-3:] = 7
    case("sparse", sparse, lambda a: a[-10:])
    def sparse2(n): a = c.create_array(n, (2**31 - 1, 1), "u1", chunks=(1, 1)); a[-3:] = 7
    case("sparse2", sparse2, lambda a: a[-10:])
    case("n" * 200 + "/" + "m" * 200 + "/" + "o" * 200 + "/" + "p" * 200 + "/" + "q" * 200, lambda n: put(n, np.arange(3)))
    def deep(n): put(n + "/" + "/".join(["x" * 199] * 5), np.arange(3))
    case("deep", deep, lambda g: g["/".join(["x" * 199] * 5)][:])
    def attrs(n):
        a = put(n, np.arange(3))
        for size in range(2**19, 0, -1):
            try: a.attrs["t"] = "x" * size; break
            except upwell.Error: pass
    case("attrs", attrs)
    def runs(n):
        a = c.create_array(n, (3000, 1), "i4", chunks=(100, 1)); a[:] = 1
        for i in range(0, 3000, 2): a.publish(i)
    case("pubs", runs)
    def tiny(n): put(n, np.arange(1, 150001, dtype="i4").reshape(1, -1), chunks=(1, 1))
    if "tiny" in sys.argv: case("tiny", tiny)
    case("big", lambda n: put(n, np.random.default_rng(0).integers(0, 4, (2, 2**24), "i4"), chunks=(1, 2**24)))
    def lay(n): a = put(n, np.random.rand(20, 20), chunks=(1, 20)); [a.add_layout(x) for x in [(20, 1), (5, 5), (2, 2), (10, 3)]]
    case("lay", lay)
    say(site.run("backup", site.top / "bk").text)
    for n, read in cases.items():
        t = time.time(); r = two.run("restore", site.top / "bk", n, check=False)
        x, y = (read(c[n]), read(d[n])) if r.returncode == 0 else (0, 0)
        say(n[:20], f"{time.time() - t:.0f}s", r.text[:200] + "..." + r.text[-150:] if r.returncode else np.asarray(x).tobytes() == np.asarray(y).tobytes())
    say(d.list(hidden=True))
main(story, 400)
