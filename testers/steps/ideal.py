import json,sys,glob
from prog import draw
for t in sys.argv[1:]:
  n=bad=0
  for p in glob.glob(f"testers/steps/res/{t}.*"):
    for i,r in enumerate(json.load(open(p))):
        if not isinstance(r,dict): continue
        for m in("","m0","m1"):
            a=r.get(m+":/a:pub")
            if m+":err" in r: print(p,i,r[m+":err"])
            for k in r:
                if a and k.startswith(m+":") and k.endswith(":pub"):
                    n+=1
                    if any(len({*x,*y}-{-1,7})>1 for x,y in zip(a,r[k])): bad+=1;print(p,i,k,draw(int(p.split(".")[-1]))[0],a,r[k])
  print(t,n,bad)
