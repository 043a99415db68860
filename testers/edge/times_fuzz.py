import upwell, xarray as xr, pandas as pd, time, collections
from lib import *
U={"units":"days since 1950-01-01"}; D=28128+1/128; TEN=pd.Timestamp("2027-01-05T00:10")
def story(c,folder,control):
  seen=collections.Counter(); end=time.time()+35
  for seed in range(400):
    if time.time()>end: break
    rng=np.random.default_rng(seed); n=f"t{seed}"; ops=[]; rough=[]
    def f(d,k,u=U,o=0): return netcdf(folder/f"{seed}_{d}.nc",{"time":(("time",),np.array([D+d-o],k),u),"level":(("time",),[7.])})
    for d in range(rng.integers(2,5)):
        r=bool(rng.integers(2)); k="f4" if r else "f8"; way=rng.choice(["xr","file","upsert"]+["append","append_xr","index","copy","secs"]*(d>0))
        try:
            if way=="copy":
                upwell.to_upwell(xr.load_dataset(c.url(n)),c.url(n),mode="w"); ops.append("copy"); way="xr"
            if way=="xr": upwell.to_upwell(xr.load_dataset(f(d,k)),c.url(n),append_dim="time")
            if way=="upsert": upwell.to_upwell(xr.load_dataset(f(d,k)),c.url(n),upsert="time")
            if way=="file": upwell.import_files(f(d,k),c,n,append=True,workers=1)
            if way=="secs":
                r=False; upwell.import_files(netcdf(folder/f"{seed}_{d}.nc",{"time":(("time",),np.int64([675+86400*d]),{"units":"seconds since 2027-01-05"}),"level":(("time",),[7.])}),c,n,append=True,workers=1)
            if way=="append_xr":
                c[n].append({"time":xr.load_dataset(f(d,k),decode_times=False).time,"level":[7.]})
            if way in("append","index"):
                g=c[n]; u=g["time"].attrs["units"]; val=(D+d)*(1 if u.startswith("days") else 86400); assert "1950" in u
                if way=="append": g.append({"time":np.dtype(k).type(val) if u.startswith("days") else (r:=False) or val,"level":7.})
                else:
                    r=False; g.resize(time=len(rough)+1); g["time"][-1]=val; g["level"][-1]=7; g.publish(len(rough))
        except Exception as e:
            seen["refused "+way+" "+str(e)[:60]]+=1; break
        ops.append(f"{way}:{'R' if r else 'X'}"); rough.append(r)
    for d,r in enumerate(rough):
        try: upwell.to_upwell(xr.Dataset({"level":("time",[1.])},{"time":[TEN+pd.Timedelta(days=d)]}),c.url(n),upsert="time"); why=""
        except Exception as e: why=str(e)[:50]
        over=c[n]["level"][d]==1; seen["checked"]+=1
        if over!=r: print("OVERWRITTEN" if over else "unmatched",d,ops,c[n]["time"].dtype,why)
  print(seen)
run(story)
