from hand import *
import threading, time, collections, subprocess, tempfile
U=os.path.join(os.path.dirname(sys.executable),"upwell")
def ix(r,i,v=2): r["a"][i]=v;r.publish(i)
def revert_late(o):
    r=mk();k=late(r,o);r.delete("k");m=c.history(r.name+"/k")[0];r.unpublish(2);ix(r,2);c.revert(r.name+"/k",at=m);ix(r,3);return see(r)
def revert_late_after(o):
    r=mk();k=late(r,o);r.delete("k");m=c.history(r.name+"/k")[0];r.unpublish(2);ix(r,2);ix(r,3);c.revert(r.name+"/k",at=m);return see(r)
def revert_leader_mid(o):
    r=mk(k=o);r.delete("k");m=c.history(r.name+"/k")[0];r.unpublish(2);ix(r,2);c.revert(r.name+"/k",at=m);ix(r,3);return see(r)
def revert_leader_to_before(o):
    r=mk(k=o);r.unpublish(2);m=c.history(r.name+"/k")[0];r["a"][2]=2;r["k"][2]=2;c.revert(r.name+"/k",at=m);r.publish(2);return see(r),see(r,"a")
def revert_only_leader(o):
    r=mk();k=late(r,o);r.unpublish(2);m=c.history(r.name+"/a")[0];ix(r,2);k[2]=7;c.revert(r.name+"/a",at=m);return see(r),see(r,"a")
def late_longer(o):
    r=mk();k=late(r,o);k.resize(time=7);k[4:]=6;add(r,4);r.unpublish(3);add(r,3);add(r,4);add(r,5);return see(r)
def late_drop():
    r=mk();k=late(r);k.drop(time=slice(0,4));r.unpublish(2);add(r,2);ix(r,3);return k.dropped
def late_retain():
    r=mk();k=late(r);[k.publish(i) for i in range(4)];k.retain(1);r.unpublish(1);add(r,1);k[1]=7;k.publish(1);add(r,2);k[2]=7;return k.dropped,k[2]
def rename_in(o):
    r=mk();r.unpublish(2);add(r,2);k=late(r,o,".k",0);k[:3]=7;c.rename(r.name+"/.k",r.name+"/k");add(r,3);k[3]=7;return see(r)
def move_out(o):
    r=mk();k=late(r,o);r.unpublish(2);r["a"][2]=2;n="h"+uuid.uuid4().hex[:8];c.rename(r.name+"/k",n);k=c[n];k[3,0]=7;return f(k[:])
def keep_then_undo(o):
    r=mk();k=late(r,o);r.unpublish(2);r.publish(2);r.publish(3);add(r,4);r.unpublish(4);add(r,4);return see(r)
def undo_by_arrays(o):
    r=mk(b="time");k=late(r,o);r.unpublish(2)
    for v in "ab": r[v].publish(2);r[v].publish(3)
    r["a"][2,0]=9;k[3,0]=7;return see(r),see(r,"a")
def undo_partial_correct(o):
    r=mk(b="time");k=late(r,o);r.unpublish(2);r.publish(3);r["a"][3,0]=9;return see(r),see(r,"a")
def lateforcing_ahead(o):
    r=mk(2);r.resize(time={"time":[12,18,24]});k=late(r,o);r.unpublish(2);k.unpublish(2,keep_cells=True)
    for i in(2,3,4): add(r,i)
    return see(r)
def lateforcing_published_ahead():
    r=mk(2);r.resize(time={"time":[12,18,24]});k=late(r);r.unpublish(2)
    for i in(2,3,4): k.publish(i)
    for i in(2,3,4): ix(r,i)
    return see(r)
def forcing_published_ahead():
    r=mk(k="time");r.unpublish(2);k=r["k"]
    for i in(2,3): k.publish(i)
    for i in(2,3): ix(r,i)
    return see(r)
def forcing_written_published_ahead():
    r=mk(k="time");r.unpublish(2);k=r["k"];k[2:]=3
    for i in(2,3): k.publish(i)
    for i in(2,3): ix(r,i)
    return see(r)
def components_in_turn(o):
    r=mk(k=o);r.unpublish(2);k=r["k"]
    for i in(2,3): r["a"][i]=2;r["a"].publish(i)
    for i in(2,3): k[i]=2; o=="time" and k.publish(i)
    return see(r)
def component_unpublishes_each():
    r=mk(k="time");a,k=r["a"],r["k"];a.unpublish(2);a[2]=2;a.publish(2);k.unpublish(2);k[2,:2]=2;k.publish(2);return see(r),see(r,"a")
def component_alone_twice():
    r=mk(k="time");a,k=r["a"],r["k"];a.unpublish(2);a[2:]=2;a.publish(2);a.publish(3);a.unpublish(2);a[2,:2]=3;a.publish(2);return see(r),see(r,"a")
def array_append_restart():
    r=mk(time=False,k="time");a,k=r["a"],r["k"];r.unpublish(2);a.append(np.full(4,2));a.append(np.full(4,2));k.append(np.full(4,2));return see(r),see(r,"a")
def alone_with_late(o):
    r=mk();k=late(r,o);r["a"].unpublish(2);r["a"][2]=2;r["a"].publish(2);return see(r)
def unpub_late_after_rerun():
    r=mk();k=late(r);r.unpublish(2);ix(r,2);k.unpublish(2);k[2,:2]=7;k.publish(2);ix(r,3);k[3,:2]=7;return see(r)
def late_keep_correct():
    r=mk();k=late(r);k.unpublish(2,keep_cells=True);k[2,0]=7;k.publish(2);return see(r)
def late_ticket(o):
    r=mk();k=late(r,o);r.unpublish(2);add(r,2)
    with c.prepare() as p: p.write(k,2,7)
    add(r,3);c.commit([p.ticket]);return see(r)
def late_ticket_before_model(o):
    r=mk();k=late(r,o);r.unpublish(2)
    with c.prepare() as p: p.write(k,2,7)
    add(r,2);c.commit([p.ticket]);return see(r)
def tickets_two_commits(o):
    r=mk(k=o);ts=[]
    for v in "ak":
        with c.prepare() as p: p.resize(r[v],time=5);p.write(r[v],4,2);v=="a" and p.publish(r[v],4)
        ts.append(p.ticket)
    r.resize(time={"time":[24]})
    for t in ts: c.commit([t])
    r.publish(4);return see(r)
def tickets_then_resize(o):
    r=mk(k=o);r.unpublish(2)
    with c.prepare() as p: p.write(r["a"],2,2);p.write(r["k"],2,2)
    r.resize(time={"time":[12]});c.commit([p.ticket]);r.publish(2);return see(r)
def tickets_unlabelled(o):
    r=mk(k=o);r.resize(time=5);r.unpublish(4)
    with c.prepare() as p: p.write(r["a"],4,2);p.write(r["k"],4,2)
    r.resize(time={"time":[24]});c.commit([p.ticket]);r.publish(4);return see(r)
def mirror(o):
    r=mk();k=late(r,o);d=tempfile.mkdtemp();out=[]
    def m():
        for verb,t in(("mirror","m.zarr"),):
            p=subprocess.run([U,verb,r.name,d+"/"+t],capture_output=True,text=True);assert not p.returncode,p.stderr
            out.append(f(xr.open_zarr(d+"/"+t).k.values))
    r.unpublish(2);k[2]=7;ix(r,2);m();k[2,:2]=8;k[2,2:]=8;m();subprocess.run(["rm","-r",d]);return out
def race():
    r=mk();stop=[];errs=collections.Counter()
    def an():
        c2=upwell.connect();g=c2[r.name]
        while not stop:
            try: k=late(g,np.random.choice(["time","x"]).item());k.unpublish(2,keep_cells=True) if k.order=="time" else 0
            except Exception as e: pass
            try: g.delete("k")
            except Exception: pass
    t=threading.Thread(target=an);t.start();end=time.time()+8;n=0
    while time.time()<end:
        n+=1
        for nm,fn in(("unpub",lambda:r.unpublish(2)),("append",lambda:add(r,2)),("resize",lambda:r.resize(time={"time":[18]})),("ix",lambda:ix(r,3))):
            try: fn()
            except Exception as e: errs[nm,type(e).__name__,''.join(x for x in str(e) if not x.isdigit())[:90]]+=1
    stop.append(1);t.join();return n,errs
run([v for k,v in list(globals().items()) if callable(v) and getattr(v,"__module__","")=="__main__" and k!="ix"])
