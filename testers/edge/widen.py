import upwell, xarray as xr, netCDF4, time, itertools
from lib import *
def story(c,folder,control):
  n=itertools.count(); W={"workers":1}
  def f(t,tattrs,v=None,va={},**more):
      t=np.asarray(t); v=np.ones((len(t),3),f4) if v is None else v
      return netcdf(folder/f"{next(n)}.nc",{"time":(("time",),t,tattrs),"v":(("time","x"),v,va)}|more)
  def case(l,make,p,after=None):
      name=f"c{next(n)}"
      try:
          upwell.import_files(make,c,name,**W) if isinstance(make,(str,list)) else make(name)
          if after: after(c[name])
          b=xr.load_dataset(c.url(name))
      except Exception as e: return print(l,"SETUP",repr(e)[:150])
      try: upwell.import_files(p,c,name,append=True,**W)
      except Exception as e: return print(l,"REFUSED",str(e).replace(str(folder),"")[:230],flush=True)
      a=xr.load_dataset(c.url(name)).isel(time=slice(0,b.sizes["time"]))
      ch=[k for k in b.variables if not a.variables[k].equals(b.variables[k])]
      print(l,"ok" if not ch else f"CHANGED {[(k,b[k].values.ravel()[:6].tolist(),a[k].values.ravel()[:6].tolist()) for k in ch]}",flush=True)
  H={"units":"hours since 2027-01-01"}; h=np.arange(1,24,5)
  for u,o in [("days since 0001-01-01",739983),("days since 1950-01-01",28124),("days since 1858-11-17",61406),("hours since 0001-01-01",739983*24),("hours since 1800-01-01",82910*24),("days since -4713-01-01 12:00",2461406)]:
    for cal in ["standard","noleap"]:
     for k in ["f8","f4"][:1+(o<1e5)]:
      t=np.array(o+h/(24 if u[0]=="d" else 1)+1/7e3,k); A={"units":u,"calendar":cal,"bounds":"tb"}
      case(f"{u} {cal} {k}",f(t,A,tb=(("time","nv"),np.c_[t-.01,t].astype(k))),f([1234567],{"units":"milliseconds since 2032-01-01","calendar":cal,"bounds":"tb"},tb=(("time","nv"),[[1,1234567]])))
  big=lambda v=np.full((1,3),1000.123456789),va={}:f([100.],H,v,va)
  def hand(dtype,**k):
      def m(name):
          g=c.create_group(name); g.create_array("time",3,"f8",dims="time",attrs=H)[:]=[0,1,2]; v=g.create_array("v",(3,3),dtype,dims=("time","x"),**k); v[0]=1; v[1,:2]=0 if dtype=="bool" else 7; g.publish(0); g.publish(1); g.publish(2)
      return m
  for l,m in dict(i2=hand("i2"),fill=hand("i2",fill_value=-9),f4fill=hand("f4",fill_value=-999),f40=hand("f4",fill_value=0),bits=hand("f4",keep_bits=5),f2=hand("f2"),b=hand("bool"),i8=hand("i8"),u8=hand("u8"),pk=hand("i2",attrs={"scale_factor":.1}),rng=hand("i2",attrs={"valid_range":[1,5]}),rng2=hand("f4",attrs={"valid_range":[0,100]}),rng3=hand("i2",attrs={"valid_min":1,"valid_max":2000}),rng4=hand("f4",attrs={"valid_max":5.0})).items():
      case("hand "+l,m,big()); case("hand neg "+l,m,big(np.full((1,3),-70000,"i4")))
  one=lambda v,va={}:f([0.,1],H,np.array([v,v]),va)
  for l,p in dict(inf=one(f4([np.inf,-np.inf,np.nan])),infr=one(f4([np.inf,1,np.nan]),{"valid_min":f4(0)}),dflt=one(f4([9.96921e36,1,2])),near=one(f4([1e20,1.0000001e20,2]),{"missing_value":1e20}),i4big=one(np.int32([2**31-1,2**31-2,5]),{"_FillValue":np.int32(2**31-1),"scale_factor":f4(.1)}),i4f=one(np.int32([2**24+1,-2147483647,5]),{"scale_factor":f4(.1),"add_offset":f4(1)}),i8=one(np.int64([2**53+1,1,2])),uns=one(np.int8([-1,-2,3]),{"_Unsigned":"true","missing_value":np.int8(-1)}),two=one(i2([-1,-2,3]),{"missing_value":i2([-1,-2]),"scale_factor":f4(.1)}),zero=one(i2([1,2,3]),{"scale_factor":0.,"add_offset":4.}),coll=one(i2([100,101,3]),{"scale_factor":f4(1e-6),"add_offset":f4(1000),"valid_max":i2(100)}),ice=one(np.uint8([100,251,254]),{"scale_factor":.01,"valid_range":np.uint8([0,100])}),str=one(f4([1,2,3]),{"valid_range":"0 10"}),r3=one(f4([1,2,30]),{"valid_range":f4([0,10,20])}),both=one(f4([1,2,30]),{"valid_range":f4([0,10]),"valid_max":f4(50)}),ints=one(i2([1,2,30]),{"scale_factor":i2(3),"valid_range":i2([0,10])})).items():
      case("file "+l,p,big(np.full((1,3),.123456789)))
  case("dur",one(np.int32([1,2,3]),{"units":"hours","dtype":"timedelta64[ns]"}),big(va={"units":"seconds"}))
  case("dur2",one(f4([1.1,2.7,3]),{"units":"days"}),big(va={"units":"seconds"}))
  case("vtime",one(f4([1.1,2.7,-9]),{"units":"days since 2000-01-01","_FillValue":f4(-9)}),big(va={"units":"seconds since 1981-01-01"}))
  case("vtime2",one(i2([1,2,-32767]),{"units":"seconds since 2000-01-01","scale_factor":.25}),big(va={"units":"seconds since 1981-01-01"}))
run(story)
