import upwell, xarray as xr, itertools, traceback
from lib import *
H=np.timedelta64(1,'h'); T0=np.datetime64('2027-01-01','ns')
def file(folder,tag,day,own,kind=f4):
    h=np.arange(24*day+1,24*day+6)
    if own: t,u=kind((h-24*day)/24),f"days since 2027-01-{1+day:02}"
    else: t,u=kind(h/24+28124),"days since 1950-01-01"
    return netcdf(folder/f"{tag}_{day}.nc",{"time":(("time",),t,{"units":u}),"v":(("time","x"),np.ones((5,2),f4))})
def exact(day,val=2):
    h=np.arange(24*day+1,24*day+6)
    return xr.Dataset({"v":(("time","x"),np.full((5,2),val,f4))},{"time":T0+h*H})
def story(c,folder,control):
  print(upwell.__file__)
  W={"workers":1}
  firsts={
   "attach2":lambda n,f:upwell.attach_files(f(0,1),c,n,**W),
   "attach8":lambda n,f:upwell.attach_files(f(0,1,kind=np.float64),c,n,**W),
   "import2":lambda n,f:upwell.import_files(f(0,1),c,n,**W),
   "exact":lambda n,f:[upwell.to_upwell(exact(d),c.url(n),append_dim="time") for d in(0,1)],
   "xr":lambda n,f:[upwell.to_upwell(xr.load_dataset(p),c.url(n),append_dim="time") for p in f(0,1)],
  }
  thens={
   "attach":lambda n,f:upwell.attach_files(f(2),c,n,append=True,**W),
   "import":lambda n,f:upwell.import_files(f(2),c,n,append=True,**W),
   "xr":lambda n,f:upwell.to_upwell(xr.load_dataset(f(2)[0]),c.url(n),append_dim="time"),
   "xrvalues":lambda n,f:upwell.to_upwell(xr.load_dataset(f(2)[0]).drop_encoding(),c.url(n),append_dim="time"),
  }
  for (a,first),(b,then),own in itertools.product(firsts.items(),thens.items(),(0,1)):
    n=f"{a}_{b}_{own}"; f=lambda *days,kind=f4:[file(folder,n,d,own,kind) for d in days]
    st="first"
    try:
        first(n,f); st="then"; then(n,f); st="upsert"
        upwell.to_upwell(exact(2,7),c.url(n),upsert="time")
        ds=xr.load_dataset(c.url(n)); r=f"{ds.sizes['time']} {int((ds.v[:,0]==7).sum())}"
    except Exception as e: r=f"{st} {type(e).__name__} {str(e)[:110]}"
    print(n,r,flush=True)
run(story)
