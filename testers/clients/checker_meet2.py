"""checker_meet.py FIRST SECONDS: one array under random writes, growth, drops, reverts, layouts, evictions, read by every way."""
from lib import *
import random, collections, shutil
C=collections.Counter()
def story(cluster, folder, seed):
    import upwell, xarray as xr, zarr
    r=random.Random(seed); g=np.random.default_rng(seed); name=f"g{seed}"; log=[]
    shape=[r.randint(20,60),r.randint(3,9),r.randint(3,9)]; ch=(r.choice([1,1,1,2,3]),r.randint(2,9),r.randint(2,9))
    dims=("time","y","x"); kind=r.choice(["plain","plain","zarr","nc"])
    m=g.integers(0,1000,shape).astype("f4")
    if kind=="plain":
        a=cluster.create_array(name+"/v",shape,"f4",dims=dims,chunks=ch,codec=r.choice(["packed","zstd","lz4","none"]),partition=r.choice([None,("time",),("x",),("time","y")])); a[:]=m
    else:
        ds=xr.Dataset({"v":(dims,m)}); p=folder/f"{seed}.{kind}"
        if kind=="zarr": ds.to_zarr(p,encoding={"v":{"chunks":ch}})
        else: ds.to_netcdf(p,encoding={"v":{"chunksizes":tuple(map(min,ch,shape)),"zlib":True}},unlimited_dims=["time"])
        upwell.attach_files([str(p)],cluster,name); a=cluster[name+"/v"]
    G=cluster[name]; other=upwell.connect(cluster.address); hs=[other[name+"/v"] for _ in range(3)]
    gone=np.zeros(shape[0],bool); past=[]; snaps=[]; nfile=0; ice=r.random()<.3
    def sl(n):
        if r.random()<.3: return slice(None)
        s=r.randrange(n); return slice(s,r.randint(s+1,n),r.choice([1,1,1,2,3]))
    def lo(gone): return int(np.flatnonzero(gone).max(initial=-1))+1
    def tsl(m,gone,full=False):
        s=lo(gone) if full else r.randrange(lo(gone),len(m)); return slice(s,len(m) if full else r.randint(s+1,len(m)),1 if full else r.choice([1,1,2,5]))
    def eq(what,got,want):
        C[what]+=1
        if np.shape(got)!=np.shape(want) or not np.allclose(got,want,equal_nan=True): 
            print("WRONG",seed,kind,what,np.shape(got),np.shape(want),log[-14:],flush=True); C["WRONG"]+=1; raise StopIteration
    cursor=0; a.add_layout({'time':32,'y':3,'x':3}); upwell.mirror_files(G,folder/f'm{seed}',unpublished=True,icechunk=ice,workers=2)
    try:
      for _ in range(22):
        op=r.choice("w w w w grow growx drop drop drop revert revert revert revert layout evict flush flush append attach del delflush restart".split())
        before=(m.copy(),gone.copy()); seen={x.version if hasattr(x,"version") else str(x) for x in cluster.history(name)}
        log.append(op)
        try:
            if op in("w","ticket"):
                k=(tsl(m,gone),sl(m.shape[1]),sl(m.shape[2])); v=r.choice([np.nan,0,g.integers(0,1000,m[k].shape),g.integers(0,1000,m[k].shape)]); log[-1]=(op,k)
                if op=="w": a[k]=v
                else:
                    with cluster.prepare() as p: p.write(a,k,v)
                    cluster.commit([p.ticket])
                m[k]=v
            elif op=="pts":
                k=tuple(np.unravel_index(g.choice(m[lo(gone):].size,5,replace=False),m[lo(gone):].shape)); k=(k[0]+lo(gone),*k[1:]); v=g.integers(0,1000,5); a[k]=v; m[k]=v
            elif op=="grow": n=r.randint(1,20); a.resize(time=len(m)+n); m=np.pad(m,((0,n),(0,0),(0,0)),constant_values=np.nan); gone=np.pad(gone,(0,n))
            elif op=="growx": n=r.randint(1,3); a.resize(x=m.shape[2]+n); m=np.pad(m,((0,0),(0,0),(0,n)),constant_values=np.nan)
            elif op=="append" or op=="attach":
                v=g.integers(0,1000,(r.randint(1,20),*m.shape[1:])).astype("f4")
                if op=="attach":
                    if kind=="plain": continue
                    nfile+=1; p=folder/f"{seed}-{nfile}.nc"; xr.Dataset({"v":(dims,v)}).to_netcdf(p,unlimited_dims=["time"]); upwell.attach_files([str(p)],cluster,name,append=True)
                else: a.append(v)
                m=np.concatenate([m,v]); gone=np.pad(gone,(0,len(v)))
            elif op=="drop":
                if lo(gone)>len(m)-10: continue
                n=lo(gone)+r.randint(1,5); a.drop(time=slice(0,n)); gone[:n]=True; log[-1]=(op,n)
            elif op=="revert" and past:
                i=r.randrange(len(past)); mo,st=past[i]; log[-1]=(op,i,len(past)); cluster.revert(name,at=mo); m,gone=st[0].copy(),st[1].copy(); C["reverts"]+=1
            elif op=="del":
                cluster.delete(name); cluster.revert(name,at=cluster.history(name)[0])
            elif op=="delflush":
                cluster.delete(name); cluster.flush(); cluster.evict("disk"); cluster.revert(name,at=cluster.history(name)[0])
            elif op=="restart":
                if r.random()<.3:
                    cluster.flush()
                    for v in("down","up"): subprocess.run(["upwell",v,"--dir",folder.parent/"cluster"],check=True,capture_output=True)
                    C["restarts"]+=1
            elif op=="layout":
                c={"time":r.choice([8,16,32,64]),"y":r.randint(1,4),"x":r.randint(1,4)}; log[-1]=(op,c); a.add_layout(c,wait=r.random()<.8)
            elif op=="rm" and a.layouts: a.remove_layout(a.layouts[0])
            elif op=="evict": cluster.evict(r.choice(["memory","disk"]))
            elif op=="flush": cluster.flush()
            elif op=="pause": time.sleep(.3)
            elif op=="snap": snaps.append((a.snapshot(),m.copy(),gone.copy()))
        except (upwell.Error,ValueError) as e: C[f"refused {op} {type(e).__name__} "+''.join(c for c in str(e)[:70] if not c.isdigit())]+=1; log.append("refused")
        new=[x for x in cluster.history(name) if (x.version if hasattr(x,"version") else str(x)) not in seen]
        if len(new)==1: past.append((new[0],before))
        for h,mm,gg in [(r.choice(hs[:2]),m,gone),*snaps[-2:]]:
            t=tsl(mm,gg,True); y,x=r.randrange(mm.shape[1]),r.randrange(mm.shape[2])
            eq("series",h[t,y,x],mm[t,y,x]); k=(tsl(mm,gg),sl(mm.shape[1]),sl(mm.shape[2])); eq("box",h[k],mm[k])
            eq("points",h[t,[y,0],[x,-1]],mm[t,[y,0],[x,-1]])
            eq("reduce",h.reduce("sum","time",index=k),np.nansum(mm[k].astype(float),0))
        for _ in range(3):
            cursor=cursor+1 if lo(gone)<=cursor+1<len(m) else lo(gone); eq("sweep",hs[2][cursor],m[cursor])
        if op=='revert' and r.random()<.6:
            t=folder/f"m{seed}"; upwell.mirror_files(G,t,unpublished=True,icechunk=ice,workers=2); log.append("mirror")
            if ice:
                import icechunk; t=icechunk.Repository.open(icechunk.local_filesystem_storage(str(t))).readonly_session("main").store
            eq("mirror",zarr.open_group(t,mode="r")["v"][:],np.where(gone[:,None,None],np.nan,m))
    except StopIteration: pass
    except Exception as e: print("ERR",seed,kind,repr(e)[:300],log[-8:],flush=True); C["ERR"]+=1
    cluster.delete(name); cluster.purge(name); shutil.rmtree(folder/f"m{seed}",ignore_errors=True); C["stories"]+=1
def main(cluster,folder,control):
    logging.disable(logging.WARNING); seed=int(sys.argv[1]); end=time.time()+float(sys.argv[2])
    while time.time()<end: story(cluster,folder,seed); seed+=1
    for k,v in sorted(C.items()): print(k,v)
    return C["WRONG"]
if __name__=="__main__": own_network(); run(main)
