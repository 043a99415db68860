"""Well-formed programs by 0.7.0's manual. prog.py TAG PREFIX PART FIRST COUNT STRIDE; any client."""
import sys, json, random, warnings, time, os
warnings.simplefilter("ignore")
import numpy as np, xarray as xr, upwell
H={"units":"hours since 2027-01-06"}
def draw(seed):
    r=random.Random(seed)
    L=dict(top=r.choice(["one","one","shared","own","cycle"]),o2=r.choice(["time","time","x"]),ol=r.choice(["time","time","x"]),
      late=r.choice([None,"analyst","analyst","model"]),window=r.choice([None,None,2,3]),tc=r.choice([1,1,2]),bnds=r.random()<.3,
      way=r.choice(["append","index","tiles","txn","ticket","xr","ahead"]),inner=r.random()<.3,lpub=r.random()<.5)
    if L["window"]: L["o2"]=L["ol"]="time"
    if L["top"]=="shared" and L["way"] in("xr",): L["way"]="index"
    if L["way"]=="xr": L["inner"]=False
    ms=["m0","m1"] if L["top"] in("shared","own","cycle") else [""]
    ops=[("make",)]; pos={m:0 for m in ms}; att=1; has=False
    def step(m,crash=False):
        s=pos[m]; v=att*100+s; w=L["way"]; own=[]
        vs=["a","o/b" if L["inner"] else "b"]+(["k"] if has and L["late"]=="model" else [])
        if L["top"]=="shared" and w in("append","ticket","txn"): w="txn" if w!="ticket" else "ticket"
        if w in("append","xr","txn","ticket"): own=[(w,m,s,v,vs)]
        else:
            own=[("grow",m,s)]
            for x in vs: own+=[("w",m,x,s,t,v) for t in ([(0,2),(2,3)] if w=="tiles" else [(0,4)])]
            own+=[("pub",m,s)]
        if crash: return own[:r.randrange(len(own))]
        if has and L["late"]=="analyst" and r.random()<.7:
            own+=[("w",m,"k",s,t,v) for t in r.choice([[(0,4)],[(0,2),(2,4)],[(0,2)]])]+[("lpub",m,s)]*L["lpub"]
        pos[m]+=1
        return own
    for rnd in range(3):
        for _ in range(r.randint(2,3) if rnd==0 else r.randint(1,3)):
            for m in r.sample(ms,len(ms)):
                if rnd==0 or r.random()<.85: ops+=step(m)
            if L["late"] and not has and r.random()<.7: has=True; ops+=[("late",m) for m in ms]
        ops.append(("look",))
        if rnd==2: break
        who=r.choice([None,None,ms[0]]) if len(ms)>1 else ""
        x=r.random()
        if x<.15:
            lo=min(pos.values()); s=max(lo-1,0)
            ops+=[("unpub",who,s,False)]+[("pub",m,i) for m in ms if who in(None,m) for i in range(s,pos[m])]+[("look",)]
        elif x<.3:
            lo=min(pos.values()); s=max(lo-1,0)
            ops+=[("unpub",who,s,True),("w",ms[0],"a",s,(0,1),7)]+[("pub",m,i) for m in ms if who in(None,m) for i in range(s,pos[m])]+[("look",)]
        else:
            for m in ms:
                if who in(None,m) and r.random()<.5: ops+=step(m,True)
            hi=min(pos[m] for m in ms if who in(None,m)); s=r.randint(max(0,hi-3),hi); att+=1
            ops+=[("unpub",who,s,False)]
            for m in ms:
                if who in(None,m): pos[m]=s
            for m in ms:
                if who in(None,m): ops+=step(m)
    ups=[i for i,o in enumerate(ops) if o[0]=="unpub"]
    return L,ms,ops,min(len(ops)-1,r.choice(ups)+r.randint(1,6))
def lst(a): return np.where(np.isnan(a),-1,a).astype(int).tolist()
class P:
    def __init__(s,c,name,L,ms): s.c,s.name,s.L,s.ms=c,name,L,ms; s.root=name+"/run1" if L["top"]=="cycle" else name
    def g(s,m): return s.c[s.root+"/"+m if m else s.root]
    def tg(s,m): return s.g("") if s.L["top"]=="shared" else s.g(m)
    def arr(s,g,n,o,len=0): return g.create_array(n,(len,4),"f4",dims=("time","x"),order=o,chunks=(s.L["tc"],2))
    def make(s):
        L=s.L; top=s.c.create_group(s.name)
        if L["top"]=="cycle": top.set_cycles("run%n",steps=4,members="m*",count=2); top.retain_cycles(1); s.c.create_group(s.root)
        for m in s.ms:
            if m: s.c.create_group(s.root+"/"+m)
        for m in ([""] if L["top"]=="shared" else s.ms):
            s.g(m).create_array("time",0,"i8",dims="time",attrs=H)
        if L["top"] in("shared","own"): top.set_members("m*")
        for m in s.ms: s.arr(s.g(m),"a","time"); s.arr(s.g(m),"o/b" if L["inner"] else "b",L["o2"])
        if L["way"]=="ahead":
            for m in ([""] if L["top"]=="shared" else s.ms): s.g(m).resize(time={"time":[6*i for i in range(12)]})
        if L["window"]: s.g("").retain(L["window"])
    def late(s,m): s.arr(s.g(m),"k",s.L["ol"],s.g(m)["a"].shape[0])
    def need(s,m,i):
        if s.L["way"]=="ahead": return False
        return s.L["top"]!="shared" or s.g("")["time"].shape[0]<=i
    def grow(s,m,i):
        if s.need(m,i): s.tg(m).resize(time={"time":[6*i]})
    def w(s,m,x,i,t,v): s.g(m)[x][i,t[0]:t[1]]=v
    def pub(s,m,i): s.g(m).publish(i)
    def lpub(s,m,i): s.g(m)["k"].publish(i)
    def unpub(s,m,i,k): s.g(m).unpublish(i,keep_cells=k)
    def append(s,m,i,v,vs): s.g(m).append({"time":6*i}|{x:np.full(4,v) for x in vs})
    def xr(s,m,i,v,vs):
        d=xr.Dataset({x:(("time","x"),np.full((1,4),v,"f4")) for x in vs},{"time":[np.datetime64("2027-01-06","ns")+np.timedelta64(6*i,"h")]})
        upwell.to_upwell(d,s.g(m),append_dim="time")
    def txn(s,m,i,v,vs):
        s.grow(m,i); g=s.g(m)
        with s.c.transaction() as t:
            for x in vs: t.write(g[x],i,v)
            t.publish(g,i)
    def ticket(s,m,i,v,vs):
        s.grow(m,i); g=s.g(m); ts=[]
        for h in (0,2):
            with s.c.prepare() as t:
                for x in vs: t.write(g[x],np.s_[i,h:h+2],v)
                if h: t.publish(g,i)
            ts.append(t.ticket)
        s.c.commit(ts)
    def look(s):
        out={}
        for m in s.ms:
            g=s.g(m); out[m+":latest"]=g.latest()
            for x in ("a","b","o/b","k"):
                if x not in g: continue
                a=g[x]; dr={i for q in a.dropped for i in q}; lo=max(dr,default=-1)+1
                out[f"{m}:{x}:dropped"]=sorted(dr)
                out[f"{m}:{x}:raw"]=lst(a[lo:]) if lo<a.shape[0] else []
            try:
                for p,d in xr.open_groups(g,engine="upwell",published=True,decode_times=False).items():
                    for n,v in d.data_vars.items(): out[f"{m}:{p}{n}:pub"]=lst(v.values)
            except Exception as e: out[m+":err"]=type(e).__name__
        if s.L["top"]=="cycle": out["fin"]=s.g("").finished
        return out
if __name__=="__main__":
    tag,pre,part=sys.argv[1:4]; first,count,stride=map(int,sys.argv[4:7]); c=upwell.connect()
    for seed in range(first,count,stride):
        L,ms,ops,cut=draw(seed); p=P(c,f"{pre}{seed}",L,ms); res=[]
        own={"all":ops,"head":ops[:cut],"tail":ops[cut:],"look":[("look",)]}[part]
        for o in own:
            try: res.append(getattr(p,o[0])(*o[1:]))
            except Exception as e: res.append(f"{type(e).__name__}: {e}")
        json.dump(res,open(f"{os.environ['RES']}/{tag}.{seed}","w"))
