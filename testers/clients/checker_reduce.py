"""checker_reduce.py SEED SECONDS: .upwell.STAT against xarray on loaded cells."""
from lib import *
import random, collections
def main(cluster,folder,control):
    import upwell, xarray as xr
    seed=int(sys.argv[1]); end=time.time()+float(sys.argv[2]); C=collections.Counter()
    while time.time()<end:
        seed+=1; r=random.Random(seed); g=np.random.default_rng(seed); sh=(r.randint(1,6),r.randint(1,7),r.randint(1,7)); dims=("time","y","x")
        dt=r.choice("f2 f4 f4 f8 i1 u1 i2 u2 i4 u4 i8 u8 ?".split()); G=cluster.create_group(f"g{seed}"); at={}; kw={}
        m=g.integers(-100,100,sh).astype(dt) if dt!="?" else g.random(sh)<.5
        if dt[0]=="f":
            for s in (np.nan,np.inf,-np.inf):
                if r.random()<.3: m[g.random(sh)<.15]=s
        mark=m.flat[0]
        if dt!="?":
            c=r.random()
            if c<.2: kw["fill_value"]=mark
            elif c<.4: at["_FillValue"]=mark
            elif c<.5: at["missing_value"]=np.array([mark,m.flat[-1]])
            if r.random()<.3: at["scale_factor"]=r.choice([np.float32(.5),-2.,3,0.01])
            if r.random()<.3: at["add_offset"]=r.choice([np.float32(273),-2.,3])
            if dt[0]=="i" and r.random()<.2: at["_Unsigned"]="true"
        try: a=G.create_array("v",sh,dt,dims=dims,chunks=[r.randint(1,4) for _ in sh],attrs=at,**kw)
        except ValueError: continue
        a[:]=m
        for d,n in zip(dims,sh):
            if r.random()<.7: G.create_array(d,n,"f8",dims=d)[:]=np.arange(n)[::r.choice([1,-1])]
        wd=[d for d in dims if r.random()<.6] or ["y"]; r.shuffle(wd); ws=[sh[dims.index(d)] for d in wd]; wt=r.choice(["f4","f8","i2","?","u1"])
        w=g.integers(r.choice([0,0,-2]),3,ws).astype(wt)
        if wt[0]=="f" and r.random()<.3: w.flat[0]=np.nan
        G.create_array("w",ws,wt,dims=wd)[...]=w
        for _ in range(30):
            opt=r.choice([{},{},{},{"mask_and_scale":False},{"decode_cf":False}])
            try: lazy=xr.open_dataset(G,cache=False,**opt); full=xr.load_dataset(G,**opt)
            except Exception: break
            def ix(n): return r.choice([slice(None),slice(None),slice(None,None,-1),r.randrange(n),slice(r.randrange(n),None,2),slice(r.randrange(n),None,-2),slice(0,1)])
            s={d:ix(n) for d,n in zip(dims,sh)}; st=r.choice("sum mean min max count std".split())
            L,F=lazy.isel(s),full.isel(s); over=[d for d in L.v.dims if r.random()<.6] or None
            wk=r.choice([None,"lazy","lazyall","mem","rev"])
            W=lambda d,D:None if wk is None else D.w if wk=="lazyall" else d.w if wk=="lazy" else F.w if wk=="mem" else d.w.isel({k:slice(None,None,-1) for k in d.w.dims})
            def ref():
                v,w=F.v,W(F,full)
                if v.dtype.kind=="f": v=v.astype(float)
                if w is None: return getattr(v,st)(over)
                if st in("sum","mean","std"): return getattr(v.weighted(w.fillna(0)),st)(over)
                return getattr(v.where(w.fillna(0)!=0),st)(over)
            try: want=ref()
            except Exception: continue
            try: got=getattr(L.v.upwell,st)(over,weights=W(L,lazy))
            except Exception as e: C["err "+repr(e)[:80]]+=1; continue
            C["n"]+=1
            if got.dims!=want.dims or got.shape!=want.shape or not np.allclose(got,want,rtol=3e-3,atol=1e-3,equal_nan=True):
                key=(st,wk is not None,dt,bool(np.isinf(F.v.astype(float)).any()),wt if wk else None)
                if key[1] and key[3]: C["weighted inf"]+=1; continue
                C[key]+=1
                if C[key]==1: print(seed,key,at,opt,s,over,wk,got.dtype,got.values.ravel()[:6],want.values.ravel()[:6],flush=True)
    for k,v in C.items(): print(k,v)
if __name__=="__main__": run(main)
