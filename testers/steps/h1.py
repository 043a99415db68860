from hand import *
def own_restart():
    r=mk();k=late(r);k.unpublish(2);k[2:]=6;add(r,4,1);k[4]=6
    r.unpublish(3);add(r,3);k[3,:2]=8
    return see(r)
def own_twice():
    r=mk();k=late(r);k.unpublish(2);k[2:]=6;add(r,4,1);k[4]=6
    k.unpublish(2);k[3,:2]=8
    return see(r)
def txn_keep(o):
    r=mk();k=late(r,o)
    with c.transaction() as t: t.unpublish(r,2);t.unpublish(k,2,keep_cells=True)
    r["a"][2]=2;r.publish(2);return see(r)
def txn_keep_leader(o):
    r=mk(k=o);k=r["k"]
    with c.transaction() as t: t.unpublish(r,2);t.unpublish(k,2,keep_cells=True)
    r["a"][2]=2;r.publish(2);return see(r)
def array_unpub(o):
    r=mk(k=o);k=r["k"];k.unpublish(2);k[2]=2;r.publish(2);return see(r)
def late_array_unpub(o):
    r=mk();k=late(r,o);k.unpublish(2);k[2]=2;return see(r)
def array_keep_first(o):
    r=mk(k=o);k=r["k"];k.unpublish(2,keep_cells=True);k[2,0]=2;r.publish(2);r.publish(3);return see(r)
def array_keep_then_publish(o):
    r=mk(k=o);k=r["k"];r.unpublish(2);k.unpublish(2,keep_cells=True);r["a"][2]=2;r["a"].publish(2);k.publish(2);return see(r)
def late_publish(o):
    r=mk();k=late(r,o);r.unpublish(2);r["a"][2]=2;r.publish(2);k[2]=7;k.publish(2);return see(r)
def notime(o):
    r=mk(time=False);k=late(r,o);r.unpublish(2);k.unpublish(2,keep_cells=True);r.append({"a":np.full(4,2)});return see(r)
def notime_unkept(o):
    r=mk(time=False);k=late(r,o);r.unpublish(2);r.append({"a":np.full(4,2)});return see(r)
def notime_leader(o):
    r=mk(time=False,k=o);k=r["k"];r.unpublish(2);k.unpublish(2,keep_cells=True);r.resize(time=4);r["a"][2]=2;r.publish(2);return see(r)
def forcing_rewritten(o):
    r=mk(k=o);k=r["k"];r.unpublish(2);k[2:]=3;r.unpublish(2);k.unpublish(2,keep_cells=True)
    for i in(2,3): r["a"][i]=2;r.publish(i)
    return see(r)
def lateforcing_rewritten(o):
    r=mk();k=late(r,o);r.unpublish(2);k[2:]=3;k.unpublish(2,keep_cells=True)
    for i in(2,3): r["a"][i]=2;r.publish(i)
    return see(r)
def forcing_new_amid(o):
    r=mk();r.unpublish(2);k=late(r,o)
    for i in(2,3): r["a"][i]=2;r.publish(i)
    return see(r)
def new_var_first(o):
    r=mk(6);r.unpublish(2);k=late(r,o,v=0)
    for i in range(2,8):
        r.resize(time={"time":[6*i]});k[i]=7;r["a"][i]=2;r.publish(i)
    return see(r)
def old_late_first(o):
    r=mk(6);k=late(r,o);r.unpublish(2)
    for i in range(2,8):
        r.resize(time={"time":[6*i]});k[i]=7;r["a"][i]=2;r.publish(i)
    return see(r)
def ahead_late_first(o):
    r=mk(2);k=late(r,o);r.resize(time={"time":[12,18,24]});r.unpublish(2)
    for i in range(2,5): k[i]=7;r["a"][i]=2;r.publish(i)
    return see(r)
def ahead_skip(o):
    r=mk(2,k=o);r.resize(time={"time":[12,18,24]});r.unpublish(2)
    for i in range(2,5): r["a"][i]=2;r.publish(i)
    return see(r)
def late_vouch(o):
    r=mk();k=late(r,o);r.unpublish(2);r["a"][2]=2;k.unpublish(2,keep_cells=True);r.publish(2);return see(r)
def late_partial_before_publish(o):
    r=mk();k=late(r,o);r.unpublish(2);r["a"][2]=2;k[2,:2]=7;r.publish(2);return see(r)
def late_twice(o):
    r=mk();k=late(r,o);r.unpublish(2);r["a"][2]=2;k[2]=6;r.unpublish(2);add(r,2,3);k[2,:2]=7;return see(r)
def model_late_twice(o):
    r=mk();k=late(r,o);r.unpublish(2);r["a"][2]=2;k[2,:3]=6;r.unpublish(2);r["a"][2]=3;k[2,:3]=7;r.publish(2);return see(r)
def rerun_sparse(o):
    r=mk();k=late(r,o);r.unpublish(1);add(r,1);add(r,2);r.unpublish(2);r.publish(2);add(r,3);return see(r)
def passover(o):
    r=mk();k=late(r,o);r.unpublish(1);add(r,3);add(r,4);k[3:]=7;return see(r)
def revert_late(o):
    r=mk();k=late(r,o);r.delete("k");m=c.history(r.name+"/k")[0];r.unpublish(2);add(r,2);c.revert(r.name+"/k",at=m);add(r,3);return see(r)
def revert_late_after(o):
    r=mk();k=late(r,o);r.delete("k");m=c.history(r.name+"/k")[0];r.unpublish(2);add(r,2);add(r,3);c.revert(r.name+"/k",at=m);return see(r)
def revert_leader_after(o):
    r=mk(k=o);r.delete("k");m=c.history(r.name+"/k")[0];r.unpublish(2);add(r,2);add(r,3);c.revert(r.name+"/k",at=m);return see(r)
def xr_region(o):
    r=mk();k=late(r,o);r.unpublish(2);add(r,2);add(r,3)
    d=xr.open_dataset(r,published=True).load();upwell.to_upwell((d.a+10).rename("k").to_dataset().isel(time=slice(2,4)),r,region="auto");return see(r)
def xr_replace(o):
    r=mk();k=late(r,o);r.unpublish(2);add(r,2)
    d=xr.open_dataset(r).load();upwell.to_upwell((d.a+10).rename("k").to_dataset(),r,mode="a");add(r,3);return see(r)
def xr_upsert(o):
    r=mk();k=late(r,o);r.unpublish(2)
    d=xr.open_dataset(r).load();upwell.to_upwell((d[["a"]]+10).isel(time=[2,3]),r,upsert="time");return see(r),see(r,"a")
def cube(o):
    n="h"+uuid.uuid4().hex[:8];rs=[mk(name=f"{n}/m{i}") for i in(0,1)];c[n].set_members("m*");[late(r,o) for r in rs]
    r=rs[0];r.unpublish(2);r["k"][2]=7;r["a"][2]=2;r.publish(2)
    return see(r),f(xr.open_dataset(c[n],view="cube").k.values[0])
run([v for k,v in list(globals().items()) if callable(v) and getattr(v,"__module__","")=="__main__"])
