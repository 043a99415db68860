"""checker_dask_faults.py SEED SECONDS: to_upwell adds 1 to a dataset from itself on dask.distributed, while workers and nodes die."""
from lib import *
import random, collections, threading
def slow(b): time.sleep(.03); return b
def main(cluster,folder,control):
    import upwell, xarray as xr, dask
    dask.config.set({"distributed.scheduler.allowed-failures":100})
    r=random.Random(int(sys.argv[1])); end=time.time()+float(sys.argv[2]); C=collections.Counter(); url=cluster.url("d"); base=np.arange(8*12.).reshape(8,12)*1000
    mk=lambda v:xr.Dataset({k:(("time","y"),base+v) for k in "uv"},{"time":np.arange(8)})
    upwell.to_upwell(mk(0),url,chunks={"time":2,"y":5}); now=0
    with dask_client(folder,workers=2,threads=2) as client:
        def faults():
            q=random.Random(1)
            while time.time()<end:
                time.sleep(q.uniform(2,6))
                with contextlib.suppress(Exception):
                    if q.random()<.65: os.kill(q.choice([w.pid for w in client.cluster.workers.values() if w.pid]),9); C["worker kills"]+=1
                    else:
                        os.kill(node_pid(folder,q.choice(cluster.address.split(","))),9); C["node kills"]+=1; time.sleep(2)
                        subprocess.run(["upwell","up","--dir",folder.parent/"cluster"],capture_output=True); time.sleep(2)
        def watch():
            last=(0,time.time())
            while True:
                time.sleep(2)
                if C["writes"]!=last[0]: last=(C["writes"],time.time())
                elif time.time()-last[1]>45:
                    s=client.cluster.scheduler; print("STUCK",dict(C),{a:(w.status,len(w.processing),time.time()-w.last_seen) for a,w in s.workers.items()},[(w.status,w.pid) for w in client.cluster.workers.values()],collections.Counter(x.state for x in s.tasks.values()),flush=True)
                    print(client.call_stack(),client.run(lambda dask_worker:[(k,x.state) for k,x in dask_worker.state.tasks.items() if x.state!="memory"][:9]),flush=True); os.kill(os.getpid(),15); return
        threading.Thread(target=watch,daemon=True).start()
        (t:=threading.Thread(target=faults)).start()
        while time.time()<end:
            d=xr.open_dataset(url,chunks={"time":3,"y":7}); new=(d+1).map(lambda v:v.copy(data=v.data.map_blocks(slow,dtype=float)))
            how=r.choice([dict(mode="r+"),dict(mode="r+",compute=False),dict(mode="r+",atomic=False),dict(mode="w",chunks={"time":2}),dict(mode="w",compute=False),dict(mode="a"),dict(mode="a",compute=False),dict(upsert="time")]); err=None
            try:
                p=upwell.to_upwell(new,url,**how)
                if how.get("compute") is False: client.compute(p).result(90)
            except Exception as e: err=e
            got=xr.load_dataset(url); vals=np.unique(np.stack([got.u,got.v])-base).tolist(); C["writes"]+=1
            if err: C[f"{how} {type(err).__name__} {str(err)[:60]} changed={vals!=[now]}"]+=1
            good=[[now+1]] if not err else [[now],[now+1]] if isinstance(err,upwell.OutcomeUnknown) else [[now]]
            if vals not in good and not (err and how.get("atomic") is False): print("WRONG",how,repr(err),now,vals,flush=True); C["WRONG"]+=1
            if err and ".staging" in cluster: cluster.delete(".staging")
            now=vals[-1]
            if len(vals)>1: upwell.to_upwell(mk(now),url,mode="w")
        t.join()
    for k,v in C.items(): print(k,v)
    return C["WRONG"]
if __name__=="__main__": own_network(); run(main)
