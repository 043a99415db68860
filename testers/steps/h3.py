from hand import *
import subprocess, tempfile, shutil
U=os.path.join(os.path.dirname(sys.executable),"upwell")
def cmd(*w):
    p=subprocess.run([U,*map(str,w)],capture_output=True,text=True);assert not p.returncode,p.stderr;return p.stdout
def ix(r,i,v=2): r["a"][i]=v;r.publish(i)
def mirror(o):
    r=mk();k=late(r,o);d=tempfile.mkdtemp();out=[]
    def m(): cmd("mirror",r.name,d+"/m.zarr");out.append(f(xr.open_zarr(d+"/m.zarr").k.values))
    m();r.unpublish(2);k[2]=7;ix(r,2);m();k.unpublish(2,keep_cells=True);m();out.append(see(r));shutil.rmtree(d);return out
def export(o):
    r=mk();k=late(r,o);d=tempfile.mkdtemp();r.unpublish(2);k[2]=7;ix(r,2);ix(r,3)
    cmd("export",r.name,d+"/m.nc");out=f(xr.open_dataset(d+"/m.nc").k.values);shutil.rmtree(d);return out
def ens(own):
    n="h"+uuid.uuid4().hex[:8];e=c.create_group(n)
    if own: [mk(name=f"{n}/m{i}") for i in(0,1)];e.set_members("m*");return e
    e.create_array("time",0,"i8",dims="time",attrs=H);e.set_members("m*")
    for m in("m0","m1"): e.create_array(m+"/a",(0,4),"f4",dims=("time","x"))
    for i in range(4): e.append({"time":6*i,"m0/a":np.ones(4),"m1/a":np.ones(4)})
    return e
def ens_mean(o):
    e=ens(0);k=late(e,o);e.unpublish(2);ix(e["m0"],2);ix(e["m1"],2);return see(e)
def ens_mean_one(o):
    e=ens(0);k=late(e,o);e["m0"].unpublish(2);ix(e["m0"],2);return see(e)
def ens_undo_one():
    e=ens(0);e.unpublish(2);e["m1"].publish(2);e["m1"].publish(3);ix(e["m0"],2);ix(e["m0"],3);e.publish(2);return see(e["m1"],"a"),e.latest()
def ens_undo_one_after():
    e=ens(0);e.unpublish(2);ix(e["m0"],2);e["m1"].publish(2);return see(e["m1"],"a")
def ens_two_restarts():
    e=ens(0);a,b=e["m0"],e["m1"];b.unpublish(2);a.unpublish(2);ix(a,2);b.publish(2);b.publish(3);return see(b,"a")
def ens_slow_second():
    e=ens(0);a,b=e["m0"],e["m1"];e.unpublish(2);ix(a,2);b["a"][2,:2]=2;a.unpublish(2);ix(a,2,3);b["a"][2,2:3]=2;b.publish(2);return see(b,"a")
def ens_own_undo():
    e=ens(1);e.unpublish(2);ix(e["m0"],2);e["m1"].publish(2);e.publish(2);return see(e["m1"],"a")
def ens_own_pub():
    e=ens(1);e.unpublish(2);e["m0"]["a"][2]=2;e["m1"].unpublish(2,keep_cells=True);e.publish(2);return see(e["m1"],"a")
def ens_late_member(o):
    e=ens(0);e.create_group("m2");k=e["m2"].create_array("a",(4,4),"f4",dims=("time","x"));k[:]=1;[e["m2"].publish(i) for i in range(4)];b=late(e["m2"],o)
    e.unpublish(2);ix(e["m0"],2);ix(e["m1"],2);ix(e["m2"],2);return see(e["m2"]),e.latest()
def ens_member_other_order():
    n="h"+uuid.uuid4().hex[:8];e=c.create_group(n);e.create_array("time",0,"i8",dims="time",attrs=H);e.set_members("m*")
    for m in("m0","m1"):
        e.create_array(m+"/a",(0,4),"f4",dims=("time","x"));e.create_array(m+"/k",(0,4),"f4",dims=("time","x"),order="x")
    for i in range(4): e.append({"time":6*i}|{f"m{m}/{v}":np.ones(4) for m in(0,1) for v in "ak"})
    e.unpublish(2)
    for m in("m0","m1"):
        for i in(2,3): e[m]["k"][i,:2]=2;ix(e[m],i)
    return see(e["m0"]),see(e["m1"])
def across(n=4,time="time"):
    r=c.create_group("h"+uuid.uuid4().hex[:8]);r.create_array("time",0,"i8",dims="time",attrs=H);r.create_array("a",(0,4),"f4",dims=("time","x"),order="x")
    for i in range(n): add(r,i,1)
    return r
def across_resize():
    r=across();r.resize(time={"time":[24]});r["a"][4]=2;return see(r,"a"),r.latest()
def across_late(o):
    r=across();k=late(r,o);add(r,4);x=see(r),r.latest();r.unpublish(2);add(r,2);return x,see(r),r.latest()
def across_xr():
    n="h"+uuid.uuid4().hex[:8];D=lambda i:xr.Dataset({"a":(("time","x"),np.full((1,4),i,"f4"))},{"time":[i]})
    upwell.to_upwell(D(0),f"upwell://{c.address}/{n}",order="x");upwell.to_upwell(D(1),c[n],append_dim="time");r=c[n];x=see(r,"a"),r.latest();r.unpublish(1);upwell.to_upwell(D(1)+5,r,append_dim="time");return x,see(r,"a")
def member_first():
    r=c.create_group("h"+uuid.uuid4().hex[:8],steps="step");a=r.create_array("a",(3,4),"f4",dims=("member","step"));a[0]=1;a.publish(0);a.append(np.ones(4));return a.order,a.shape
def ticket_survives_keep(o):
    r=mk(k=o)
    with c.prepare() as p: p.write(r["k"],1,7)
    r.unpublish(2);c.commit([p.ticket]);return see(r)
def many_turns():
    r=mk(2)
    with c.prepare() as p: p.write(r["a"],1,7)
    for i in range(2,14): add(r,i);r.unpublish(i);add(r,i)
    c.commit([p.ticket]);return "ok"
def labels_changed(o):
    r=mk(0);r.create_array("ref",0,"i8",dims="time",attrs=H);r["a"].attrs["coordinates"]="ref"
    for i in range(4): add(r,i,1,ref=0)
    k=late(r,o);r.unpublish(2);k.unpublish(2,keep_cells=True);add(r,2,ref=12);return see(r)
def bnds_late():
    r=mk();b=r.create_array("tb",(4,2),"i8",dims=("time","nv"));b[:]=9;r["time"].attrs["bounds"]="tb";r.unpublish(2);ix(r,2);return see(r,"tb")
def becomes_label():
    r=mk(p="time");r.unpublish(2);k=late(r,v=0);k.attrs["coordinates"]="p";r["a"][2]=2;r["p"][2,:2]=2;r.publish(2);return see(r,"p")
def last_leader_deleted(o):
    r=mk();k=late(r,o);[k.publish(i) for i in range(4)];r.unpublish(2);ix(r,2);r.delete("a");return see(r)
def drop_withdrawn(o):
    r=mk(k=o);r.unpublish(1);r.drop(time=slice(0,3));add(r,1,k=np.full(4,2));add(r,2,k=np.full(4,2));return r["k"][1:3].tolist(),r["a"].dropped
def grow_x(o):
    r=mk(k=o);r.unpublish(2);r.resize(x=6);r["k"][2,4:]=2;r["a"][2]=2;r.publish(2);return see(r)
def append_x():
    r=mk(k="x");r.unpublish(2);r.append({"a":np.full(4,3),"k":np.full(4,3)},dim="x");return see(r)
run([v for k,v in list(globals().items()) if callable(v) and getattr(v,"__module__","")=="__main__" and k not in("ix","cmd","ens","across")])
