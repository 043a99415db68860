import sys; sys.path.append("testers/edge/site")
import upwell, xarray as xr, time, dask, dask.array as da, dask.bag as db, dask.dataframe as dd, pandas as pd, logging
from lib import *
from distributed import Client, wait, futures_of, Future, worker_client
from dask.graph_manipulation import bind, clone, checkpoint
def story(c,folder,control):
  A=c.create_array("a",(8,8),"f8"); N=np.arange(64.).reshape(8,8); A[:]=N
  with Client(n_workers=2,threads_per_worker=2,dashboard_address=None,host="127.0.0.1",silence_logs=logging.CRITICAL) as cl:
    xr.open_dataset(c.url("a"),chunks={})
    def cases(a):
        df=lambda:dd.from_map(lambda i:pd.DataFrame({"k":np.arange(8)%3,"v":a[i]}),range(8),meta={"k":int,"v":float})
        bag=lambda:db.from_sequence(range(8),npartitions=3).map(lambda i:float(a[i].sum()))
        arr=lambda:da.arange(8,chunks=1).map_blocks(lambda i:a[int(i[0])][None],new_axis=1,chunks=(1,8),meta=np.ones((0,0)))
        two=lambda:dask.delayed(lambda:(a[0,0],a[1,1]),nout=2)()
        class Act:
            def get(s,i): return float(a[i].sum())
        def nested():
            with worker_client() as w: return w.submit(lambda:a[2].sum()).result()
        def pub():
            cl.publish_dataset(x=arr().persist(),override=True); return cl.get_dataset("x").sum().compute()
        def nout():
            x,y=two().persist(); return dask.compute(x,y)
        def store():
            r=da.store(arr(),c.create_array(f"o{time.time_ns()}",(8,8),"f8"),lock=False,return_stored=True); return r.sum().compute()
        def ann():
            with dask.annotate(retries=1,priority=3): x=arr()+1
            return x.sum().compute(optimize_graph=False)
        def named():
            f=cl.compute(dask.delayed(lambda:a[1].sum())(dask_key_name=(k:=f"k{time.time_ns()}"))); f.result(); return f.key==k
        return dict(
         shuffle=lambda:df().shuffle("k").v.sum().compute(), shuffle2=lambda:len(df().shuffle("k",force=True).compute()),
         merge=lambda:df().merge(df().assign(w=1),on="v",broadcast=False).w.sum().compute(),
         merge2=lambda:df().merge(dd.from_pandas(pd.DataFrame({"v":np.arange(64.),"w":1}),4),on="v",broadcast=False).w.sum().compute(),
         set_index=lambda:df().set_index("v").k.compute().values[:5].tolist(), sort=lambda:df().sort_values("v").v.compute().values[:3].tolist(),
         gb=lambda:df().groupby("k").v.median().compute().sort_index().tolist(), gb2=lambda:sorted(df().groupby("k").v.sum(split_out=2).compute()),
         dfp=lambda:df().persist().v.sum().compute(), dfp2=lambda:df().persist().shuffle("k").persist().v.compute().sum(), dfwait=lambda:len(wait(df().persist()).done),
         dfarr=lambda:df().v.to_dask_array(lengths=True).persist().sum().compute(), dfdel=lambda:len(dask.persist(*df().to_delayed())[0].compute()),
         mixed=lambda:[x.sum().compute() for x in dask.persist(df().v,arr())],
         bagg=lambda:sorted(len(v) for k,v in bag().groupby(lambda x:x%3).compute()), bagf=lambda:sorted(bag().foldby(lambda x:x%3,lambda p,q:p+q).compute()),
         bagp=lambda:[(b:=bag().persist()).count().compute(),b.count().compute()], item=lambda:bag().sum().persist().compute(), bagclp=lambda:[len((b:=cl.persist(bag())).compute()),len(b.compute())],
         rech=lambda:arr().rechunk((8,1),method="p2p").persist()[3].compute().tolist(), svd=lambda:round(float(da.linalg.svd(arr().rechunk((8,8)))[1].persist().compute()[0])),
         blocks=lambda:[b.compute().sum() for b in dask.persist(*arr().to_delayed().ravel())], nout=nout, attr=lambda:dask.delayed(a).shape.persist().compute(),
         leaf=lambda:dask.delayed(lambda:a[0,1]).persist()().compute(), actor=lambda:cl.submit(Act,actor=True).result().get(1).result(), nested=lambda:cl.submit(nested).result(),
         pub=pub, store=store, ann=ann, named=named, raw=lambda:cl.get({"x":(lambda:a[1,1],),"y":(sum,["x",1])},["y",["x"]]),
         bind=lambda:bind(arr()+1,checkpoint(arr())).sum().compute(), clone=lambda:clone(arr().persist()+1).sum().compute(),
         mapb=lambda:cl.gather(cl.map(lambda i:a[i,0],range(4),batch_size=2)), mapk=lambda:cl.gather(cl.map(lambda i:a[i,0],range(2),key=[f"p{time.time_ns()}",f"q{time.time_ns()}"])),
         ds=lambda:float(xr.Dataset({"u":(("y","x"),arr()),"w":(("y","x"),arr()*2)}).pipe(cl.persist).w.sum()), gen=lambda:[x.sum().compute() for x in cl.persist([arr(),arr()+1])],
        )
    good,ours=cases(N),cases(A); n=0
    from concurrent.futures import ThreadPoolExecutor
    def t(f):
        try: return repr(ThreadPoolExecutor(1).submit(f).result(15))
        except Exception as e: return "ERR "+repr(e)[:200]
    for k in good:
        g,o=t(good[k]),t(ours[k]); n+=g==o
        if g!=o or "ERR" in g: print("DIFF",k,g,o,flush=True)
    print(n,"of",len(good),flush=True)
if __name__=="__main__": run(story)
