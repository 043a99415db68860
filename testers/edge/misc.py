import upwell, xarray as xr
from lib import *
def T(l,f):
    try: print(l,"->",f(),flush=True)
    except Exception as e: print(l,"ERR",type(e).__name__,str(e)[:170],flush=True)
def story(c,folder,control):
    # weights
    g=c.create_group("w"); v=g.create_array("v",(2,3),"f8"); w=g.create_array("w",(2,3),"f8"); v[:]=[[1,2,3]]*2; w[:]=[[1,0,0]]*2
    with g.snapshot() as s: T("unnamed dims snap",lambda:v.reduce("mean",weights=s["w"]))
    upwell.to_upwell(xr.Dataset({"v":(("time","x"),[[1.,2,3]]*2),"w":("x",[1.,0,0]),"tw":("time",[1.,0])},{"x":[5.,np.nan,5],"time":xr.date_range("2027",periods=2)}),c.url("w2"))
    g=c["w2"]
    with g.snapshot() as s:
        T("dup labels",lambda:g["v"].reduce("mean",weights=s["w"])); g["x"][1]=7; T("corrected label",lambda:g["v"].reduce("mean",weights=s["w"])); T("rev",lambda:s["v"].reduce("mean",weights=g["w"]))
        T("time",lambda:s["v"].reduce("mean",weights=g["tw"]))
    # packing round trips
    for i,(k,real,sc,off) in enumerate([("i2",f4,.01,273.15),("i2",np.float64,.001,20),("i4",f4,.001,0),("i4",np.float64,1e-4,0),("i2",f4,.001,None),("u1",f4,.004,-.08),("i4",f4,1e-3,1000.)]):
        a={"scale_factor":real(sc),"_FillValue":np.dtype(k).type(0)}|({} if off is None else {"add_offset":real(off)})
        cells=np.random.default_rng(0).integers(1,min(np.iinfo(k).max,10**6),(1,2000)).astype(k)
        ps=[netcdf(folder/f"p{i}{d}.nc",{"time":(("time",),[24.*d],{"units":"hours since 2027-01-01"}),"v":(("time","x"),cells,a)}) for d in range(2)]
        upwell.import_files(ps[0],c,f"p{i}",workers=1); u=c.url(f"p{i}"); out=[]
        ds=xr.load_dataset(ps[0]); import netCDF4
        n4=np.array(netCDF4.Dataset(ps[0])["v"][:])
        for l,val in [("same",ds.v.values),("f4",ds.v.values.astype("f4")),("f4f8",ds.v.values.astype("f4").astype("f8")),("nc4",n4),("dec",np.round(cells*sc+(off or 0),6)),("hand64",cells*float(real(sc))+float(real(off or 0))),("K-C",ds.v.values-273.15+273.15)]:
            try: upwell.to_upwell(xr.Dataset({"v":(("time","x"),val)},{"time":ds.time}),u,mode="r+"); out.append(l+":ok")
            except ValueError as e: out.append(l+":REFUSED")
        print(k,real.__name__,sc,off,*out)
    # users
    def user(n,*r):
        must("user","add",n,"--out",folder.parent/n,*r); return upwell.connect(os.environ["UPWELL_CLUSTER"],credentials=str(folder.parent/n))
    ana=user("ana","--read","pub","--write","ana","--write","run/diag","--attach",folder)
    ds=xr.Dataset({"v":(("time","x"),np.ones((2,3)))},{"time":xr.date_range("2027",periods=2),"x":[1,2,3]})
    upwell.to_upwell(ds,c.url("run"),append_dim="time")
    cr={"credentials":str(folder.parent/"ana")}
    T("inner",lambda:upwell.to_upwell(ds.drop_vars(["time","x"]),c.url("run/diag"),**cr))
    T("inner write",lambda:ana["run/diag/v"].__setitem__(0,3))
    T("inner r+",lambda:upwell.to_upwell(ds.drop_vars(["time","x"]).chunk(),c.url("run/diag"),mode="r+",**cr))
    T("inner resize",lambda:ana["run/diag"].resize(time=3))
    T("attach",lambda:upwell.attach_files(ps,ana,"ana/at",workers=1)["v"][0,0])
    for m in range(2): T("replace",lambda:upwell.to_upwell((ds+m).chunk(),c.url("ana/d"),mode="w",**cr))
    T("history",lambda:[(m.what) for m in ana.history("ana/d")])
    T("moment",lambda:ana.history("ana/d")[0].open()["ana/d/v"][0,0])
    upwell.to_upwell(ds,c.url("draft/x")); sn=c["draft/x"].snapshot("paper"); c.rename("draft/x","pub/x")
    T("snap renamed",lambda:xr.load_dataset(c.url("pub/x"),snapshot="paper",**cr).v.sum().item())
    T("hist pub",lambda:[(m.what) for m in ana.history("pub/x")])
    c["pub/x/v"][:]=4
    T("hist pub",lambda:[(m.what) for m in ana.history("pub")])
    T("user ls old",lambda:subprocess.run(["../release-0.7/build/upwell","user","ls"],capture_output=True,text=True))
    # zarr stores with plain names
    for n in ["token","snap/db","logs/node-1.log","log-bookmark"]:
        p=folder/f"z{len(n)}.zarr"; gname,_,vn=n.rpartition("/"); ds.rename(v=vn).to_zarr(p,group=gname or None)
        T("attach "+n,lambda:upwell.attach_files(p,c,f"z{len(n)}",workers=1)[n][0,0])
run(story)
