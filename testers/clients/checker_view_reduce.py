from lib import *
import random, collections
def main(cluster,folder,control):
    import upwell, xarray as xr, pandas as pd
    seed=int(sys.argv[1]); end=time.time()+float(sys.argv[2]); C=collections.Counter()
    while time.time()<end:
        seed+=1; r=random.Random(seed); g=np.random.default_rng(seed); n=f"f{seed}"; F=cluster.create_group(n); mem=r.random()<.6
        F.set_cycles("%Y-%m-%d",steps=3,**({"members":"m*","count":2} if mem else {})); F.keep_history(None)
        dims=r.choice([("time","y","x"),("y","time","x"),("y","x","time")]); size=dict(y=300,x=290)
        kinds=[("f4",{}),("f8",{}),("i2",{"scale_factor":np.float32(.5),"add_offset":np.float32(3),"_FillValue":np.int16(7)}),("i2",{"scale_factor":-.25,"_FillValue":np.int16(9)}),("i4",{}),("i4",{"missing_value":np.int32(5)}),("f4",{"_FillValue":np.float32(11)}),("u1",{}),("?",{}),("i1",{"_Unsigned":"true"})]
        pool=r.sample(kinds,r.choice([1,1,2])); truth={}
        for d in range(3):
            for m in ([f"/m{i}" for i in range(2)] if mem else [""]):
                if d and r.random()<.15: continue
                G=cluster.create_group(f"{n}/2027-01-0{d+1}{m}"); T=r.randint(2,3); dt,at=r.choice(pool)
                G.create_array("time",T,"i8",dims="time",attrs={"units":"days since 2027-01-01"})[:]=d+np.arange(T)
                sh=[size.get(k,T) for k in dims]; G.create_array("v",sh,dt,dims=dims,attrs=at,order="time")[...]=g.integers(-40,40,sh).astype(dt)
                if r.random()<.8: G.create_array("s",(300,290),dt,dims=("y","x"),attrs=at)[...]=g.integers(-40,40,(300,290)).astype(dt)
                for t in range(T):
                    if r.random()<.9: G.publish(t)
        for view in ("cube","best"):
          try: lazy=xr.open_dataset(F,view=view,cache=False); full=xr.load_dataset(F,view=view); dk=xr.open_dataset(F,view=view,chunks={})
          except Exception as e: C["open "+repr(e)[:60]]+=1; continue
          if not full.v.size: continue
          for _ in range(25):
            v=r.choice([k for k in "vvs" if k in full])
            s={d:r.choice([slice(None)]*3+[r.randrange(k),slice(r.randrange(k),None,2)]) if d not in size else r.choice([slice(None),slice(None),slice(3,None)]) for d,k in full[v].sizes.items()}
            L,X=lazy[v].isel(s),full[v].isel(s); st=r.choice("sum mean min max count std".split()); over=[d for d in L.dims if r.random()<.6] or None
            wd=r.choice([None,None,["y"],["x","y"]]); w=wd and xr.DataArray(g.integers(0,3,[L.sizes[d] for d in wd]).astype(float),dims=wd)
            Xf=X.astype(float)
            want=getattr(Xf if w is None else Xf.weighted(w) if st in("sum","mean","std") else Xf.where(w!=0),st)(over)
            try: got=getattr(L.upwell,st)(over,weights=w)
            except Exception as e: C["err "+repr(e)[:80]]+=1; continue
            C["n"]+=1
            if got.dims!=want.dims or not np.allclose(got,want,rtol=1e-3,atol=1e-2,equal_nan=True):
                C["WRONG"]+=1; print(seed,view,v,pool,dims,s,st,over,wd,got.dtype,got.values.ravel()[:5],want.values.ravel()[:5],flush=True)
            p={"y":xr.DataArray(g.integers(0,290,4),dims="p"),"x":r.choice([xr.DataArray(g.integers(0,280,4),dims="p"),[5,1,1],slice(9,2,-2)])}
            d=r.choice(L.dims)
            if d not in size: p[d]=xr.DataArray(g.integers(0,L.sizes[d],4),dims=r.choice("pq"))
            for o in (L,dk[v].isel(s)):
                C["sel"]+=1
                if not np.array_equal(o.isel(p).compute(scheduler="sync").values,X.isel(p).values,equal_nan=True): C["WRONG"]+=1; print("sel",seed,view,v,s,p)
        cluster.delete(n); C["forecasts"]+=1
    for k,v in C.items(): print(k,v)
    return C["WRONG"]
if __name__=="__main__": run(main)
