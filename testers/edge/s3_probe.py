import sys; sys.path.insert(0,"./benchmarks")
import upwell, xarray as xr, zarr, obstore
from obstore.store import S3Store
from lib import *
from support.s3_server import running_s3, warm_up
def story(c,folder,control):
  with running_s3(folder.parent/"s3"):
    os.environ["AWS_REGION"]="us-east-1"; warm_up(folder)
    def read(u):
        s=S3Store("archive",prefix=u.removeprefix("s3://archive/").strip("/"),endpoint=os.environ["AWS_ENDPOINT_URL_S3"],client_options={"allow_http":True})
        return zarr.open_group(zarr.storage.ObjectStore(s,read_only=True),mode="r")
    names=["c","é 50%25 #?*","a[0]","g/c/0","g/c/1","g/d","x+y&z","t~"]
    g=c.create_group("d")
    for n in names: g.create_array(n,(4,),"f4",chunks=(1,))[:3]=1
    g.create_array("sc",(),"f4")[...]=3
    def check(u,l):
        z=read(u); bad=[n for n in names+["sc"] if not np.array_equal(z[n][...],g[n][...],True)]; print(l,u,"bad:",bad,flush=True)
    for u in ["s3://archive/a.zarr","s3://archive/é x/b%20.zarr"]:
      for i in range(2):
        try:
            for n in names: g[n][:]=[i+1,np.nan,2,i] if i else [1,1,1,np.nan]
            upwell.export_files(g,u,replace=True); check(u,"export")
        except Exception as e: print("ERR",u,repr(e)[:300])
    h=c.create_group("h"); h.create_array("v",(4,),"f4")[:]=1
    for u,k in [("s3://archive/f.nc",{}),("s3://archive/f.nc",{"replace":True}),("s3://archive/f.nc",{}),("s3://archive/a.zarr",{})]:
        try: upwell.export_files(h,u,**k); print("ok",u,k)
        except Exception as e: print("ERR",u,k,repr(e)[:200])
    os.environ["OLD"]="../release-0.7/.venv/bin/python"
    for u,ice in [("s3://archive/m",False),("s3://archive/i",True),(str(folder/"m"),False),(str(folder/"i"),True)]:
        r=subprocess.run([os.environ["OLD"],"-B","-c",f"import upwell;upwell.mirror_files(upwell.connect()['h'],{u!r},icechunk={ice})"],capture_output=True,text=True,cwd="../release-0.7"); print("old mirror",r.returncode,r.stderr[-200:])
        try:
            h.create_array("w%d"%(ice+2*len(u)),(4,),"f4")[:]=5; upwell.mirror_files(h,u,icechunk=ice); upwell.mirror_files(h,u,icechunk=ice,recheck=True); print("ok",u)
        except Exception as e: print("ERR",u,repr(e)[:300])
run(story)
