"""`to_upwell(region=, atomic=False)` of dask cells outlasts a `recover`, writes fill over sound cells, and succeeds.

Its blocks first go to a hidden copy. A recovery point is taken amid them, and etcd is lost after the last one, before
the task that copies them in has begun. A callback of dask only chooses those two instants.

It breaks D12 and R4 (never fill for lost cells), and is the case of "copy_has_holes_after_a_recover" that 99d9481a left.
Cause: `Staging.close_gate` commits without `_commit`'s check of the life, and `_CopiedWrite._parts` in
python/upwell/_xarray/copying.py takes the hidden array's shape version only afterwards.
With `control`, all is flushed just before etcd is lost. With `frame`, the write is the Delayed of `compute=False`.
"""
from lib import *
import upwell, dask, numpy as np, xarray as xr
from dask.callbacks import Callback
def story(site):
    site.found(3, checkpoint_interval="1h"); c = site.connect(timeout=60); os.environ.update(site.env())
    data = lambda value: xr.Dataset({"sst": (("time", "x"), np.full((6, 4), value, "f4"))}, {"time": np.arange(6)})
    url, staged = f"upwell://{site.address}/run", []
    if "frame" in sys.argv:
        pending = upwell.to_upwell(data(2).chunk(time=1), url, compute=False)
    else:
        upwell.to_upwell(data(1), url)
        pending = upwell.to_upwell(data(2).chunk(time=1), url, region={"time": slice(0, 6)}, atomic=False, compute=False)
    def before(key, *_):
        if "_stage" in str(key):
            staged.append(key)
            if len(staged) == 3: site.run("flush")
        if "_end" in str(key):
            if CONTROL: site.run("flush")
            site.kill()
            for m in site.members: shutil.rmtree(site.dir("etcd", m))
            site.found_etcd(); say(site.command("recover", "--config", site.config).text)
            for m in site.machines: site.start("node", m)
    try:
        with Callback(pretask=before): pending.compute(scheduler="synchronous")
    except upwell.Error as error: return say("the write raised", repr(error))
    c.flush()
    say("the write and a flush succeeded, and the array holds", got := c["run/sst"][:, 0].tolist())
    return got != [2] * 6
main(story)
