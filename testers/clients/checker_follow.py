"""checker_follow.py SEED SECONDS: an attached, sparse Zarr store grows and is followed, beside writes, drops, layouts, snapshots and evictions."""
from lib import *
import random, collections
def main(cluster,folder,control):
    import upwell, xarray as xr, zarr
    os.environ["XDG_CACHE_HOME"]=str(folder/"cache")
    seed=int(sys.argv[1]); end=time.time()+float(sys.argv[2]); C=collections.Counter()
    while time.time()<end:
        seed+=1; r=random.Random(seed); g=np.random.default_rng(seed); n=f"z{seed}"; p=folder/f"{n}.zarr"; log=[]
        dims=r.choice([("time","y","x"),("y","time","x")]); ch={"time":r.choice([1,2,4,5]),"y":r.choice([2,3,6]),"x":r.choice([2,5])}; fmt=r.choice([2,3,3]); enc={"chunks":[ch[d] for d in dims]}
        if fmt==3 and r.random()<.5: enc["shards"]=[c*r.choice([1,2]) for c in enc["chunks"]]
        enc={k:tuple(v) for k,v in enc.items()}
        def steps(a,k):
            v=g.integers(1,999,(k,6,5)).astype("f4")
            for t in range(k):
                if r.random()<.5: v[t,:3]=np.nan
                if r.random()<.15: v[t]=np.nan
            return v,xr.Dataset({"v":(("time","y","x"),v)},{"time":np.arange(a,a+k)+1}).transpose(*dims)
        src,ds=steps(0,r.randint(1,7)); ds.to_zarr(p,encoding={"v":enc},zarr_format=fmt); upwell.attach_files([str(p)],cluster,n,finished=True); m=src.copy(); lo=0; a=cluster[n+"/v"]; snaps=[]; T=lambda x:x.transpose(1,0,2) if dims[0]=="y" else x; K=lambda t:(slice(None),t) if dims[0]=="y" else (t,)
        for _ in range(14):
            op=r.choice("grow grow grow follow follow write drop layout snap flush refresh".split()); log.append(op)
            try:
                if op=="grow": v,ds=steps(len(src),r.randint(1,5)); ds.to_zarr(p,append_dim="time",zarr_format=fmt); src=np.concatenate([src,v])
                if op=="follow": upwell.attach_files([],cluster,n,append=True,finished=True); m=np.concatenate([m,src[len(m):]])
                if op=="write": t=r.randrange(lo,len(m)); a[(*K(t),...,slice(1,3))]=t; m[t,:,1:3]=t
                if op=="drop" and lo<len(m)-1: k=r.randint(lo+1,len(m)-1); cluster[n].drop(time=slice(0,k)); lo=k
                if op=="layout" and not a.layouts: a.add_layout({"time":16,"y":2,"x":2})
                if op=="snap": snaps.append((a.snapshot(),m.copy(),lo))
                if op=="flush": cluster.flush()
                if op=="refresh": upwell.refresh_files(cluster[n])
                if r.random()<.7: cluster.evict("disk")
                for h,mm,l in [(a,m,lo),*snaps[-2:]]:
                    C["reads"]+=1
                    if not np.array_equal(T(h[K(slice(l,None))]),mm[l:],equal_nan=True): C["WRONG"]+=1; print("WRONG",seed,dims,enc,log,flush=True)
            except Exception as e: C["err"]+=1; print(seed,dims,enc,fmt,log,repr(e)[:260],flush=True); break
        C["stores"]+=1; cluster.delete(n)
    print(C); return C["WRONG"]
if __name__=="__main__": run(main)
