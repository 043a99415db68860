import upwell, xarray as xr, time, datetime
from lib import *
def T(l,f):
    try: print(l,"->",f(),flush=True)
    except Exception as e: print(l,"ERR",type(e).__name__,str(e)[:200],flush=True)
def story(c,folder,control):
    M=lambda a,w:a.reduce("mean",weights=w)
    g=c.create_group("w"); v=g.create_array("v",(2,3),"f8"); w=g.create_array("w",(2,3),"f8"); v[:]=[[1,2,3]]*2; w[:]=[[1,0,0]]*2
    with g.snapshot() as s: T("unnamed dims snap",lambda:M(v,s["w"]))
    upwell.to_upwell(xr.Dataset({"v":(("time","x"),[[1.,2,3]]*2),"w":("x",[1.,0,0]),"tw":("time",[1.,0])},{"x":[5.,np.nan,5],"time":xr.date_range("2027",periods=2)}),c.url("w2"))
    g=c["w2"]
    with g.snapshot() as s:
        T("dup labels",lambda:M(g["v"],s["w"])); g["x"][1]=7; T("corrected label",lambda:M(g["v"],s["w"])); T("time",lambda:M(s["v"],g["tw"]))
    # labels above, and a lone array at the top
    ds=lambda x:xr.DataTree.from_dict({"/":xr.Dataset(coords={"x":x}),"in":xr.Dataset({"v":("x",np.float64(x)),"w":("x",(np.array(x)==1)*1.)})})
    upwell.to_upwell(ds([1,2,3]),c.url("t")); s=c["t"].snapshot("s1"); s2=c["t/in"].snapshot("s2"); s3=c["t/in/w"].snapshot("s3"); upwell.to_upwell(ds([3,2,1]),c.url("t"),mode="w")
    T("above",lambda:M(c["t/in/v"],s["in/w"])); T("above inner snap",lambda:M(c["t/in/v"],s2["w"])); T("array snap",lambda:M(c["t/in/v"],s3))
    T("moment",lambda:M(c["t/in/v"],c.open("t",at=c.history("t")[0])["in/w"]))
    d=lambda x:xr.Dataset({"v":("x",np.float64(x)),"w":("x",(np.array(x)==1)*1.)},{"x":x})
    upwell.to_upwell(d([1,2,3]),c.url("u")); s4=c["u/w"].snapshot("s4"); upwell.to_upwell(d([3,2,1]),c.url("u"),mode="w")
    T("flat array snap",lambda:M(c["u/v"],s4)); T("flat moment of array",lambda:M(c["u/v"],c.open("u/w",at=c.history("u")[0])))
    def user(n,*r):
        must("user","add",n,"--out",folder.parent/n,*r); return upwell.connect(os.environ["UPWELL_CLUSTER"],credentials=str(folder.parent/n))
    ana=user("ana","--write","pub")
    a=c.create_array("secret/x",3,"i4"); a[:]=7; c.create_array("pub/y",1,"i4")[:]=1; c["pub/y"][:]=2; time.sleep(1); t=datetime.datetime.now(datetime.UTC); time.sleep(1); a[:]=0; c.rename("secret/x","pub/x"); ms=c.history()
    for m in [*ms,t]:
        print(getattr(m,"what",m)); T(" open",lambda:ana.open("pub/x",at=m)[:]); T(" opens",lambda:ana.open("secret/x",at=m)[:])
    T("revert",lambda:(ana.revert("pub/x",at=t),ana["pub/x"][:]))
run(story)
