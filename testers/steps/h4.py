from hand import *
import subprocess, tempfile, shutil, threading, time, collections
U=os.path.join(os.path.dirname(sys.executable),"upwell")
def user(*w):
    d=tempfile.mkdtemp(dir=os.path.dirname(os.environ["UPWELL_CREDENTIALS"]));p=subprocess.run([U,"user","add","u"+uuid.uuid4().hex[:6],"--out",d+"/u",*w],capture_output=True,text=True);assert not p.returncode,p.stderr
    return upwell.connect(credentials=d+"/u")
def tr(fn):
    try: fn();return "ok"
    except Exception as e: return type(e).__name__+str(e)[:50]
def rights(o):
    r=mk();n=r.name;u=user("--write",n+"/time","--write",n+"/a","--read",n)[n];x=tr(lambda:add(u,4));late(r,o)
    return x,tr(lambda:add(u,5)),tr(lambda:u.resize(time={"time":[36]})),tr(lambda:u.publish(4)),tr(lambda:u.unpublish(3))
def made_amid_unpublish():
    r=mk();bad=n=0;c2=upwell.connect();end=time.time()+8
    while time.time()<end:
        r=mk(3);g=c2[r.name];t=threading.Thread(target=lambda:late(g));t.start();time.sleep(np.random.rand()*.01);r.unpublish(2);t.join();add(r,2);n+=1;bad+=see(r)[3][2]==5
    return n,bad
def open_reader(o):
    r=mk();k=late(r,o);d=xr.open_dataset(r,published=True);r.unpublish(2);add(r,2);r["a"][3]=2;return f(d.k[:2].values),f(d.a[:2].values)
def late_coord():
    r=mk();b=r.create_array("lead",4,"f4",dims="time");b[:]=9;r["a"].attrs["coordinates"]="lead";r.unpublish(2);r["a"][2]=2;r.publish(2);return xr.open_dataset(r,published=True).lead.values
def late_coord_undo():
    r=mk();b=r.create_array("lead",4,"f4",dims="time");b[:]=9;r["a"].attrs["coordinates"]="lead";r.unpublish(2);r.publish(2);r.publish(3);return xr.open_dataset(r,published=True).lead.values
def late_coord_append():
    r=mk();b=r.create_array("lead",4,"f4",dims="time");b[:]=9;r["a"].attrs["coordinates"]="lead";x=tr(lambda:add(r,4));r.unpublish(2);return x,tr(lambda:add(r,2)),b[:],xr.open_dataset(r,published=True).lead.values
def late_packed(o):
    r=mk();r.create_array("k",(4,4),"i2",dims=("time","x"),order=o)[:]=1;r["k"].attrs["scale_factor"]=.5;r["k"].attrs["add_offset"]=5.;return tr(lambda:add(r,4)),tr(lambda:r.resize(time={"time":[30]}))
def late_dates():
    r=mk();r.create_array("k",4,"i8",dims="time",attrs=H)[:]=[1,2,3,4];return tr(lambda:add(r,4)),r.latest()
def late_two_dims():
    r=mk();k=r.create_array("k",(4,4),"f4",dims=("x","time"),order="x");k[:]=5;r.unpublish(2);add(r,2);k[:2,2]=7;return xr.open_dataset(r,published=True).k.values.tolist()
def late_publish_x():
    r=mk();k=late(r,"x");k.publish(0);d=xr.open_dataset(r,published=True);return dict(d.sizes)
def late_unwritten_correct(o):
    r=mk();k=late(r,o,v=0);k[:2]=5;r.unpublish(2);r["a"][2]=2;r.publish(2);k[2,:2]=7;k[2,2:3]=7;return see(r)
def late_made_amid_tiles(o):
    r=mk();r.unpublish(2);k=late(r,o,v=0);k[:2]=5;r["a"][2]=2;r.publish(2);k[2,:2]=7;return see(r)
def late_after_two(o):
    r=mk();k=late(r,o);r.unpublish(2);r.unpublish(2);add(r,2);k[2,:2]=7;return see(r)
def late_new_step_two(o):
    r=mk(2);k=late(r,o);r.unpublish(2);r.resize(time={"time":[12]});r.unpublish(2);r["a"][2]=2;r.publish(2);k[2,:2]=7;return see(r)
def leader_new_step_two(o):
    r=mk(2,k=o);r.unpublish(2);r.resize(time={"time":[12]});r.unpublish(2);r["a"][2]=2;r["k"][2,:2]=2;r.publish(2);return see(r)
def leader_own_restart(o):
    r=mk(k=o);r["a"].unpublish(2);r["a"][2:]=2;r.publish(2);r.publish(3);r.unpublish(3);r["a"][3,:2]=3;r["k"][3,:2]=3;r.publish(3);return see(r),see(r,"a")
def late_own_then_group_keep():
    r=mk();k=late(r);k.unpublish(3);k[3]=6;add(r,4,1);k[4]=6;r.unpublish(3);k.unpublish(3,keep_cells=True);add(r,3);add(r,4);return see(r)
def late_own_pub():
    r=mk();k=late(r);k.unpublish(2);k[2]=6;add(r,4,1);return see(r)
def array_api_late(o):
    r=mk();k=late(r,o);r.unpublish(2);r["a"][2]=2;r["a"].publish(2);k[2,:2]=7;r.unpublish(2);r["a"][2]=3;r["a"].publish(2);k[2,2:]=8;return see(r)
run([v for k,v in list(globals().items()) if callable(v) and getattr(v,"__module__","")=="__main__" and k not in("user","tr")])
