"""Random feeds by import --append. After each: stored steps read as before (xarray, netCDF4 masks of an export), new steps as in their file, mirror equals dataset."""
import upwell, xarray as xr, netCDF4, time, json, shutil
from lib import *
def var(rng,s):
    k=np.dtype(s["kind"]); cells=rng.uniform(10,100,(1,6)).astype(k); a={}
    if s["pack"]: a["scale_factor"]=s["real"](s["scale"]); a["add_offset"]=s["real"](s["off"])
    if s["uns"] and k.kind=="i": a["_Unsigned"]="true"; cells[:,1]=-7
    fill=k.type({"f":1e20,"i":-99,"u":120}[k.kind])
    if s["marker"]=="default": cells[:,0]=netCDF4.default_fillvals[k.str[1:]]
    elif s["marker"]: a[s["marker"]]=fill; cells[:,0]=fill
    lo,hi=5,s["hi"]
    if s["flag"]: cells[:,2]=s["flag"]
    L=s["lim"]
    if L=="same": a["valid_range"]=np.array([lo,hi],k)
    if L=="minmax": a["valid_min"]=k.type(lo); a["valid_max"]=k.type(hi)
    if L=="max": a["valid_max"]=k.type(hi)
    if L=="f4": a["valid_range"]=f4([lo,hi])
    if L=="f8": a["valid_range"]=np.array([lo+.1,hi+.1])
    if L=="i2": a["valid_range"]=i2([lo,hi])
    if L=="i4": a["valid_range"]=np.int32([lo,hi])
    return cells,a
S=dict(kind=["i1","u1","i2","i2","i2","i4","f4","f4","f8"],pack=[0,1],real=[f4,np.float64],scale=[.01,.37,2,-.5],off=[0,273.15],uns=[0,0,0,0,1],marker=["","_FillValue","_FillValue","missing_value","default"],hi=[101,105,110],flag=[0,0,127,1],lim=["","same","same","minmax","max","f4","f8","i2","i4"])
def nc(p):
    with netCDF4.Dataset(p) as f: return np.ma.filled(f["v"][:].astype(float),np.nan)
def story(c,folder,control):
  end=time.time()+float(sys.argv[3]); n=0
  for seed in range(int(sys.argv[1]),int(sys.argv[2])):
    if time.time()>end: break
    rng=np.random.default_rng(seed); pick=lambda l:l[rng.integers(len(l))]; s={k:pick(v) for k,v in S.items()}; told=[]; name=f"f{seed}"; px=pn=np.zeros((0,6)); opened=[]
    for d in range(4):
        for _ in range(d and 2): k=pick([*S]); s[k]=pick(S[k])
        cells,a=var(rng,s); told.append(f"{cells.dtype} {cells[0].tolist()} {a}")
        p=netcdf(folder/f"{seed}_{d}.nc",{"time":(("time",),[24.*d],{"units":"hours since 2027-01-01"}),"v":(("time","x"),cells,a)})
        def bad(w,*m): print("BAD",seed,d,w,*m,*told,c[name]["v"].dtype,dict(c[name]["v"].attrs),sep="\n  ",flush=True)
        try: upwell.import_files(p,c,name,append=True,workers=1)
        except Exception as e:
            print("REFUSED",seed,d,type(e).__name__,str(e)[:170],*told,sep="\n  ",flush=True); break
        n+=1
        x=xr.load_dataset(c.url(name)).v.values.astype(float)
        eq=lambda a,b:np.allclose(a,b,1e-6,0,True)
        if not eq(x[:d],np.where((abs(px)>1e30)&np.isnan(x[:d]),np.nan,px)) and "default" != s["marker"]: 
            if not eq(x[:d,1:],px[:,1:]): bad("xr old",px,x)
        fx=xr.load_dataset(p).v.values.astype(float)[0]
        try: fn=nc(p)[0]
        except Exception: fn=fx
        if not (np.isclose(x[d],fx,1e-6,0,True)|(np.isnan(x[d])&np.isnan(fn))).all(): bad("xr new",fx,fn,x[d])
        px=x
        try:
            upwell.mirror_files(c[name],folder/f"{seed}.zarr",workers=1)
            m=xr.load_dataset(folder/f"{seed}.zarr",engine="zarr").v.values
            if not eq(m,x): bad("mirror",m,x)
            for o in opened:
                try: g=o.v.values
                except Exception: continue
                if not eq(g[:,1:],x[:len(g),1:]): bad("open mirror",g,x)
            opened.append(xr.open_dataset(folder/f"{seed}.zarr",engine="zarr",cache=False))
        except Exception as e: bad("mirror err",repr(e))
  print("appends",n,"seeds to",seed)
if __name__=="__main__": run(story)
