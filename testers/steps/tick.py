from hand import *
import pickle
F="testers/steps/res/tickets"
if sys.argv[1]=="make":
    out=[]
    for o in("time","x"):
      for pre in(0,1):
        for post in(0,1):
            r=mk(k=o)
            if pre: r.unpublish(2)
            with c.prepare() as p: p.write(r["k"],2,7);p.write(r["a"],2,7)
            out.append((o,pre,post,r.name,p.ticket))
    pickle.dump(out,open(F+sys.argv[2],"wb"))
else:
    for o,pre,post,n,t in pickle.load(open(F+sys.argv[2],"rb")):
        r=c[n]
        try:
            if post: r.unpublish(2);add(r,2,k=np.full(4,2))
            c.commit([t]);r.publish(2);x=see(r)
        except Exception as e: x=str(e)[:80]
        print(o,pre,post,x)
