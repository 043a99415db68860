from lib import *
import random, collections
def main(cluster,folder,control):
    import upwell, xarray as xr, pandas as pd, dask
    seed=int(sys.argv[1]); end=time.time()+float(sys.argv[2]); C=collections.Counter(); g=np.random.default_rng(0); D=("time","y","x"); sh=(7,5,6); m=g.integers(0,999,sh)
    ds=xr.Dataset({"f":(D,m*1.),"p":(D,m*.5),"b":(D,m%2==0),"s":(D,m.astype(str).astype(object)),"t":(D,m.astype("M8[h]").astype("M8[ns]")),"d":(D,m.astype("m8[h]").astype("m8[ns]")),"c":(D,m.astype("S3"))},{"time":pd.date_range("2030",periods=7),"y":np.arange(5.)})
    url=cluster.url("d"); upwell.to_upwell(ds,url,chunks={"time":2,"y":3,"x":4},encoding={"p":{"dtype":"i2","scale_factor":.5,"_FillValue":-1}})
    ds.to_netcdf(folder/"a.nc"); upwell.import_files([str(folder/"a.nc")],cluster,"i")
    opens={"plain":xr.open_dataset(url,cache=False),"dask":xr.open_dataset(url,chunks={}),"chunk":xr.open_dataset(url,cache=False).chunk(time=3),"imp":xr.open_dataset(cluster.url("i"),chunks={"time":2}),"pub":xr.open_dataset(url,published=True,chunks={})}
    ctl={"plain":xr.open_dataset(folder/"a.nc",cache=False)}; cd=xr.open_dataset(folder/"a.nc",chunks={"time":2})
    while time.time()<end:
        seed+=1; r=random.Random(seed); k=r.choice([*opens]); v=r.choice([*ds]); X=ds[v]; ops=[]
        def ix(n):
            e=lambda:r.choice([None,r.randint(-n-2,n+2)])
            if not n: return slice(None)
            return r.choice([lambda:slice(e(),e(),r.choice([None,2,-1,-2,3])),lambda:slice(e(),e(),r.choice([None,-1])),lambda:r.randrange(-n,n),lambda:[r.randrange(-n,n) for _ in range(r.randint(1,4))],lambda:xr.DataArray([r.randrange(-n,n) for _ in range(3)],dims="p"),lambda:xr.DataArray([[r.randrange(n) for _ in range(2)] for _ in range(3)],dims=("p","q")),lambda:xr.DataArray(np.arange(n)[::2],dims="r%d"%n),lambda:np.array([r.random()<.6 for _ in range(n)])])()
        try:
            for _ in range(r.randint(1,3)):
                if r.random()<.2: d=[*X.dims]; r.shuffle(d); op=("transpose",d,{})
                else: op=("isel",[{d:ix(n) for d,n in X.sizes.items() if r.random()<.6}],{})
                X=getattr(X,op[0])(*op[1]); ops.append(op)
        except Exception: continue
        def ok(L,stream=False):
            try:
                for op in ops: L=getattr(L,op[0])(*op[1])
                got=(next(L.upwell.stream([{}])) if stream else L.compute(scheduler="sync")).values
                return "" if got.shape==X.shape and (got==X.values).all() else "WRONG"
            except Exception as e: return repr(e)[:70]
        C["n"]+=1
        if bad:=ok(opens[k][v],r.random()<.3):
            c=ok((ctl["plain"] if k=="plain" else cd)[v]); key=(k=="plain",''.join(x for x in bad if not x.isdigit()),"control:"+c[:12],X.size==0); C[key]+=1
            if C[key]<3 and not c: print(seed,k,v,bad,X.shape,[(o[0],{d:getattr(i,"values",i) for d,i in o[1][0].items()} if o[0]=="isel" else o[1]) for o in ops],flush=True)
    for k,v in C.items(): print(k,v)
if __name__=="__main__": run(main)
