import upwell, xarray as xr, itertools
from lib import *
def story(c,folder,control):
  for i,(k,kb,k2,u2,t2) in enumerate([("i4","i4","i4","minutes since 2027-01-03",7),("i8","i8","i8","minutes since 2027-01-03",7),("f8","f8","i8","nanoseconds since 2027-01-03",7),("i4","f8","f8","minutes since 2027-01-03",7.3),("f4","f8","f8","minutes since 2027-01-03",7.3),("i4","i8","i8","minutes since 2027-01-03",7),("f8","f8","f8","seconds since 2027-01-03",7.123)]):
    def f(n,k,kb,u,t): return netcdf(folder/f"{i}{n}.nc",{"time":(("time",),np.array([t],k),{"units":u,"bounds":"tb"}),"tb":(("time","nv"),np.array([[t-1,t]],kb)),"v":(("time",),[1.])})
    upwell.import_files(f(0,k,kb,"days since 1950-01-01",28124),c,f"d{i}",workers=1); upwell.mirror_files(c[f"d{i}"],p:=folder/f"{i}.zarr")
    o=xr.open_dataset(p,engine="zarr",cache=False); b=o.tb.values
    try:
        upwell.import_files(f(1,k2,k2,u2,t2),c,f"d{i}",workers=1,append=True); upwell.mirror_files(c[f"d{i}"],p)
        print(i,c[f"d{i}/tb"].dtype,dict(c[f"d{i}/tb"].attrs),dict(c[f"d{i}/time"].attrs)); a=o.tb.values; print("  same" if (a==b).all() else f"  BAD {b} {a}")
    except Exception as e: print("  ERR",repr(e)[:100])
run(story)
