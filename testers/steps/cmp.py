import json,sys,os,collections
from prog import draw
def ld(t,s):
    try: return json.load(open(f"testers/steps/res/{t}.{s}"))
    except Exception: return None
a,b=sys.argv[1:3]; n=same=0
for s in range(400):
    get=lambda t:(ld("Bh",s)+ld(t,s) if ld(t,s) else None) if t in("Bt","Rt") else ld(t,s)
    x,y=get(a),get(b)
    if not x or not y: continue
    n+=1; L,ms,ops,cut=draw(s); d=" ".join(f"{v}" if isinstance(v,str) else f"{k}={v}" for k,v in L.items())
    if a==b:
        e=[(i,ops[i],r[:150]) for i,r in enumerate(x) if isinstance(r,str)]
        if e: print(s,d,e[0])
        continue
    for i,(p,q) in enumerate(zip(x,y)):
        if isinstance(p,str) and isinstance(q,str) or p==q: continue
        print(s,d,"cut",cut,"at",i,ops[i],[(j,)+o[1:] for j,o in enumerate(ops[:i]) if o[0]=="unpub"])
        if isinstance(p,dict) and isinstance(q,dict):
            for k in [k for k in p if p[k]!=q.get(k)][:2]:
                f=lambda v:[r[0] if len(set(r))==1 else r for r in v] if v and isinstance(v,list) and isinstance(v[0],list) else v
                print("     ",k,f(p[k]),"->",f(q.get(k)))
        else: print("     ",str(p)[:170],"->",str(q)[:250])
        break
    else: same+=1
print(n,same)
