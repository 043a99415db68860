"""One sick object of a backup, against restore / open_archive / up --from.  TOOL HOWS"""
import s3lib as lib, sys, re, time, numpy as np, xarray as xr, upwell, subprocess, shutil
from s3lib import say, command
from concurrent.futures import ThreadPoolExecutor
TOOL, HOWS = sys.argv[1], sys.argv[2].split(",")
def story(s):
    src = s.top / "src"; src.mkdir()
    v = np.random.default_rng(0).integers(1, 2**31, (8, 2**15), "int32")
    xr.Dataset({"u": (("time", "x"), v)}).to_netcdf(src / "a.nc", encoding={"u": {"chunksizes": (1, 2**15)}})
    c = s.up("--shards=1", f"--sources={src}")
    upwell.attach_files(str(src / "a.nc"), c, "g"); c["g/u"][1, :5] = 7; w = v.copy(); w[1, :5] = 7
    c.create_array("g/v", v.shape, "int32", chunks=(1, 2**15), dims=("time", "x"))[:] = v
    s.run("backup", "s3://backups/b"); c["g"].attrs["a"] = 1; s.run("backup", "s3://backups/b")
    pre = "backups/b/"
    if TOOL in ("recover", "backup"): pre = "archive/a/"
    if TOOL == "recover": command("down", "--dir", s.dir)
    names = [k[len(pre):] for k in s.s3.names(pre)]; packs = {k[len(pre):] for k in s.s3.packs(pre + "shards/")}
    say([(n, len(s.s3.objects[pre + n])) for n in names])
    kinds = {}
    for n in reversed(names): kinds.setdefault(re.sub(r"[0-9a-f]{6,}|\d+", "N", n) + " pack" * (n in packs) + " sums" * ("manifests" in n and "-00000" in n), n)
    sick = {}; s.s3.sick = sick.get
    cases = [(n, k, h) for k, n in kinds.items() for h in HOWS if s.s3.objects[pre + n] or h == "away"]
    def one(j):
        n, kind, how = cases[j]; t = time.time(); p = f"backups/c{j}/"
        if TOOL != "backup":
            for m in names: s.s3.objects[p + m] = s.s3.objects[pre + m]
        else: p = pre
        if how == "flip": b = s.s3.objects[p + n]; s.s3.objects[p + n] = bytes(x ^ 255 if i % 97 == 50 else x for i, x in enumerate(b))
        else: sick[p + n] = how
        url = "s3://" + p[:-1]
        def ok(c, g):
            try: return np.array_equal(c[g + "/u"][:], w) and np.array_equal(c[g + "/v"][:], v) or "WRONG"
            except upwell.Error as e: return repr(e)[:300]
        if TOOL == "restore":
            code, text = s.run("restore", url, "g", "--as", f"g{j}", check=False, timeout=200)
            res = ok(c, f"g{j}") if code == 0 else (code, text[-250:])
        if TOOL == "backup":
            code, text = s.run("backup", f"s3://backups/d{j}", check=False, timeout=200); sick.clear()
            res = code == 0 or (code, text[-250:])
        if TOOL == "open":
            try: res = ok(upwell.open_archive(url), "g")
            except Exception as e: res = repr(e)[:300]
        if TOOL in ("from", "recover"):
            d = s.top / f"u{j}"
            try:
                code, text = command("up", "--dir", d, "--from", url, "--memory=128MiB", "--disk=256MiB", f"--sources={src}", check=False, timeout=200)
                res = ok(upwell.connect(re.search(r"127\.0\.0\.1:\S+", text)[0]), "g") if code == 0 else (code, text[-250:])
            finally: command("down", "--dir", d, check=False); shutil.rmtree(d, ignore_errors=True)
        say(TOOL, kind, how, f"{time.time() - t:.0f}s", res)
    list(ThreadPoolExecutor({"from": 4, "backup": 1}.get(TOOL, 10)).map(one, range(len(cases))))
lib.main(story, 500)
