"""tls.py fork|keys SECONDS"""
import upwell, os, sys, time, threading, tempfile, subprocess, numpy as np, signal
mode,secs=sys.argv[1],float(sys.argv[2])
with tempfile.TemporaryDirectory() as p, upwell.local_cluster(2,directory=p+"/c",tls="on",memory="512MiB") as c:
    addr,cr=c.url("x").split("/")[2],p+"/c/credentials/admin"; print(os.listdir(cr))
    a=c.create_array("a",(16,1<<20),"i4",chunks=(4,1<<20) if mode=="keys" else (1,1<<16),**({"codec":"none"} if mode=="keys" else {})); R=np.random.default_rng(0).integers(0,2**31,(16,1<<20),"i4"); a[:]=R
    end=time.time()+secs
    if mode=="keys":
        code=f"""
import upwell,time,numpy as np
a=upwell.connect({addr!r},credentials={cr!r})['a']; R=np.random.default_rng(0).integers(0,2**31,(16,1<<20),'i4'); n=0; worst=0
def go():
  global n,worst
  while time.time()<{end}:
    t=time.time(); x=a[:4]; worst=max(worst,time.time()-t); n+=.25; assert (x[:,::997]==R[:4,::997]).all()
import threading
ts=[threading.Thread(target=go) for _ in range(8)]; [t.start() for t in ts]; [t.join() for t in ts]
print(upwell.__file__,n/16,'GiB; slowest',worst)
import subprocess,os,re
o=subprocess.run('ss -tinp',shell=True,capture_output=True,text=True).stdout
print(sorted(int(m) >>30 for m in re.findall(rf'pid={{os.getpid()}},.*\\n.*bytes_received:(\\d+)',o)))
"""
        ps=[subprocess.Popen([f"/work/{w}/.venv/bin/python","-B","-c",code],cwd="/tmp") for w in("r07",)]; print([q.wait() for q in ps])
    else:
        errs=[]
        def conn():
            with upwell.connect(addr,credentials=cr) as o: assert o["a"][0,5]==R[0,5]
        def loop(f):
            def guarded():
                try: f()
                except Exception as e: errs.append(repr(e))
            while time.time()<end: (t:=threading.Thread(target=guarded)).start(); t.join()
        n=[0,0,0]
        def fork():
            t=time.time(); ch=os.fork()
            if not ch:
                signal.alarm(25)
                try: ok=a[3,7]==R[3,7]
                except BaseException: ok=False
                os._exit(0 if ok else 1)
            n[2]=max(n[2],time.time()-t); n[0]+=1; n[1]+=os.waitpid(ch,0)[1]!=0
        ts=[threading.Thread(target=loop,args=(f,)) for f in [conn,conn,conn,lambda:a[:4],fork,fork]]
        [t.start() for t in ts]; [t.join() for t in ts]; print("forks, bad, slowest",n,errs[:3],len(errs))
