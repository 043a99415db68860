import sys, warnings, uuid, traceback, os
warnings.simplefilter("ignore")
import numpy as np, xarray as xr, upwell
c=upwell.connect(); H={"units":"hours since 2027-01-06"}
def f(a): return [r[0] if len(set(r))==1 else r for r in np.where(np.isnan(a),-1,a).astype(int).tolist()]
def mk(n=4,time=True,name=None,**vs):
    r=c.create_group(name or "h"+uuid.uuid4().hex[:8]); vs={"a":"time"}|vs
    if time: r.create_array("time",0,"i8",dims="time",attrs=H)
    for v,o in vs.items(): r.create_array(v,(0,4),"f4",dims=("time","x"),order=o)
    for i in range(n): r.append(({"time":6*i} if time else {})|{v:np.full(4,1) for v in vs})
    return r
def late(r,o="time",n="k",v=5):
    k=r.create_array(n,(r.sizes["time"],4),"f4",dims=("time","x"),order=o)
    if v: k[:]=v
    return k
def add(r,i,v=2,**m): r.append({"time":6*i,"a":np.full(4,v)}|m)
def see(r,n="k"): return "raw",f(r[n][:]),"pub",f(xr.open_dataset(r,published=True,decode_times=False)[n].values)
def run(cases):
    for fn in cases:
        if sys.argv[1:] and fn.__name__ not in sys.argv: continue
        for o in (["time","x"] if fn.__code__.co_argcount else [None]):
            try: out=fn(o) if o else fn()
            except Exception as e: out=f"L{traceback.extract_tb(e.__traceback__)[1].lineno} {type(e).__name__}: {str(e)[:200]}"
            print(fn.__name__,o,out,flush=True)
