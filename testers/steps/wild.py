from prog import *
def draw(seed):
    r=random.Random(seed)
    L=dict(top=r.choice(["one","one","one","shared"]),o2=r.choice(["time","x"]),ol=r.choice(["time","time","x"]),window=None,tc=1,way="index",inner=r.random()<.2)
    ms=["m0","m1"] if L["top"]=="shared" else [""]; b="o/b" if L["inner"] else "b"; m=ms[0]
    head=[("make",)]+[("txn",q,i,100+i,["a",b]) for i in range(4) for q in ms]+[("late",m),("fill",m)]; att=1
    for j in range(r.randint(2,7)):
        i=r.choice([2,2,3]); k="unpub" if j==0 else r.choice(["unpub","keep","akeep","w","w","both","both","pub","pub","grow","app","lw","lw","lpub"])
        if k=="unpub": att+=1
        v=att*100+i
        head+={"unpub":[("unpub",r.choice([None,m]),i,False)],"keep":[("unpub",m,i,True)],"akeep":[("aunpub",m,r.choice(["a"]+[b]*(L["o2"]=="time")+["k"]*(L["ol"]=="time")),i)],
         "w":[("w",m,r.choice(["a",b]),i,r.choice([(0,2),(0,4)]),v)],"both":[("w",m,x,i,(0,4),v) for x in("a",b)],"pub":[("pub",m,i)],"grow":[("grow",m,i)],
         "app":[("append" if len(ms)==1 else "txn",m,i,v,["a",b])],"lw":[("w",m,"k",i,r.choice([(0,2),(0,4)]),v)],"lpub":[("lpub",m,i)]*(L["ol"]=="time")}[k]
    kind=r.choice(["neutral","undo","finish"])
    tail={"neutral":[("unpub",m,4,False),("txn",m,4,904,["a",b])],"undo":[("pub",m,2),("pub",m,3)],"finish":[("finish",m,i,b) for i in(2,3)]}[kind]
    return L,ms,head,[("look",)]+tail+[("look",),("w",m,"a",2,(3,4),7),("w",m,b,2,(3,4),7),("w",m,"k",2,(3,4),7),("look",)]
class W(P):
    def fill(s,m): s.g(m)["k"][:]=np.arange(100,104)[:,None]
    def aunpub(s,m,x,i): s.g(m)[x].unpublish(i,keep_cells=True)
    def finish(s,m,i,b):
        for x in("a",b): s.w(m,x,i,(0,4),900+i)
        s.pub(m,i)
if __name__=="__main__":
    tag,pre,part=sys.argv[1:4]; first,count,stride=map(int,sys.argv[4:7]); c=upwell.connect()
    for seed in range(first,count,stride):
        L,ms,head,tail=draw(seed); p=W(c,f"{pre}{seed}",L,ms); res=[]
        for o in {"all":head+tail,"head":head,"tail":tail}[part]:
            try: res.append(getattr(p,o[0])(*o[1:]))
            except Exception as e: res.append(f"{type(e).__name__}: {e}")
        if part!="head": json.dump(res[-len(tail):],open(f"{os.environ['RES']}/{tag}.{seed}","w"))
