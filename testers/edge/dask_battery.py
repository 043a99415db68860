import upwell, xarray as xr, time, functools, dask, dask.array as da, dask.bag as db
from lib import *
from distributed import Client, wait
def story(c,folder,control):
  global ARR, Reader
  print(upwell.__file__)
  with Client(n_workers=2,threads_per_worker=1,dashboard_address=None,host="127.0.0.1") as cl:
    def mk(n):
        upwell.to_upwell(xr.Dataset({"v":(("time","x"),np.ones((4,4)))},{"time":np.arange(4),"x":np.arange(4)}),c.url(n)); return c[n]["v"]
    def stale(n,make,get=lambda x:float(np.asarray(x.compute()).sum())):
        try:
            a=mk(n); lazy=make(a,n); keep=lazy().persist(); v1=get(keep); a[:]=2
            v2=get(lazy()); k2=lazy().persist(); v3=get(k2); v4=get(keep)
            print(n,v1,v2,v3,v4,"" if v2==v3==2*v1==2*v4 else "BAD",flush=True)
        except Exception as e: print(n,"ERR",repr(e)[:200])
    op=lambda n:xr.open_dataset(c.url(n),chunks={"time":2})
    stale("xr",lambda a,n:lambda:op(n).v)
    stale("df",lambda a,n:(lambda d:lambda:d)(op(n).to_dask_dataframe()["v"]))
    stale("df2",lambda a,n:(lambda d:lambda:d)(da.from_array(a,2).to_dask_dataframe()))
    import dask.dataframe as dd, pandas as pd
    stale("dfmap",lambda a,n:(lambda d:lambda:d)(dd.from_map(lambda i:pd.DataFrame({"v":a[i]}),range(4),meta={"v":float})))
    stale("bag",lambda a,n:(lambda d:lambda:d)(db.from_sequence(range(4),2).map(lambda i:a[i].sum())))
    stale("mapblocks",lambda a,n:(lambda d:lambda:d)(da.arange(4,chunks=1).map_blocks(lambda i:a[int(i[0])][:1],meta=np.ones(0))))
    stale("xrmap",lambda a,n:(lambda d:lambda:d)(xr.map_blocks(lambda x:x*1,op(n).v)))
    stale("delayed",lambda a,n:(lambda d:lambda:d)(dask.delayed(lambda:a[:])()))
    stale("fromdelayed",lambda a,n:(lambda d:lambda:d)(da.from_delayed(dask.delayed(a.__getitem__)(slice(None)),(4,4),float)))
    def cls(a,n):
        class R:
            shape,dtype,ndim=(4,4),np.dtype(float),2
            def __getitem__(s,i): return a[i]
        d=da.from_array(R(),2,name=False); return lambda:d
    stale("cls",cls)
    def scat(a,n):
        f=cl.scatter([a])[0]; d=dask.delayed(lambda h:h[:])(f); return lambda:d
    stale("scatter",scat)
    def dl(a,n):
        h=dask.delayed(a).persist(); d=dask.delayed(lambda h:h[:])(h); return lambda:d
    stale("persisted_handle",dl)
    def dl2(a,n):
        h=dask.delayed(xr.open_dataset)(c.url(n)); d=h["v"].values; return lambda:d
    stale("delayed_open",dl2)
    def mf(a,n):
        d=xr.open_mfdataset([c.url(n)],parallel=True,engine="upwell").v; return lambda:d
    stale("mf",mf)
    a=mk("s"); tot=lambda h:float(np.asarray(h[:]).sum())
    h=cl.scatter([a])[0]; f1=cl.submit(tot,h); f1.result(); a[:]=2; print("submit scattered",f1.result(),cl.submit(tot,h).result())
    a=mk("s2"); ex=cl.get_executor(); f1=ex.submit(tot,a); f1.result(); a[:]=2; print("executor",f1.result(),ex.submit(tot,a).result())
    # writes
    src=mk("src")
    def wr(n,**k):
        try:
            src[:]=1; mk(n); d=upwell.to_upwell(op("src"),c.url(n),compute=False,**k); out=[]
            for i,how in enumerate([lambda:d.compute(),lambda:cl.compute(d),lambda:d.persist(),lambda:cl.persist(d),lambda:dask.compute(d,d),lambda:cl.compute([d,d]),lambda:dask.optimize(d)[0].compute(),lambda:d.compute(scheduler="threads")]):
                src[:]=10+i; r=how(); keep.append(r)
                if i in(1,5): cl.gather(r)
                if i in(2,3): r.compute()
                out.append(float(c[n]["v"][:].mean()))
            print(n,out)
        except Exception as e: print(n,out,"ERR",repr(e)[:300])
    keep=[]
    wr("w",mode="w"); wr("rp",mode="r+"); wr("a",mode="a"); wr("reg",region="auto"); wr("reg2",region="auto",atomic=False); wr("ups",upsert="time")
run(story) if __name__=="__main__" else 0
