import json,collections
from wild import draw
f=lambda v:[r[0] if len(set(r))==1 else r for r in v] if v and isinstance(v,list) and isinstance(v[0],list) else v
n=0
for s in range(150):
    try: x,y=[json.load(open(f"res/{t}.{s}")) for t in "XY"]
    except Exception: continue
    n+=1;L,ms,h,t=draw(s)
    for i,(p,q) in enumerate(zip(x,y)):
        if isinstance(p,str) and isinstance(q,str) or p==q: continue
        print(s,L["top"],L["o2"],L["ol"],[" ".join(map(str,o[:1]+o[1:5])).replace("  "," ") for o in h[h.index(("fill",ms[0]))+1:]],"|",t[1][0],i)
        if isinstance(p,dict): 
            for k in [k for k in p if p[k]!=q.get(k)][:2]: print("     ",k,f(p[k]),"->",f(q.get(k)))
        else: print("     ",str(p)[:110],"->",str(q)[:110])
        break
print(n)
