from hand import *
def ens():
    n="h"+uuid.uuid4().hex[:8];e=c.create_group(n)
    e.create_array("time",0,"i8",dims="time",attrs=H);e.set_members("m*")
    for m in("m0","m1"):
        for v in("a","o/b"): e.create_array(f"{m}/{v}",(0,4),"f4",dims=("time","x"))
    for i in range(4): e.append({"time":6*i}|{f"{m}/{v}":np.ones(4) for m in("m0","m1") for v in("a","o/b")})
    return e
def G(g): return {p+":"+n:f(v.values) for p,d in xr.open_groups(g,published=True,decode_times=False).items() for n,v in d.data_vars.items()}
def inner_member():
    e=ens();m=e["m0"];m.unpublish(2);x=G(m);m["a"][2]=2;m["o/b"][2,:2]=2;m.publish(2);return x,G(m),m["o/b"].latest(),m.latest(),f(m["o/b"][:]),G(e)
def inner_member_mix():
    e=ens();m=e["m0"];m.unpublish(2);m["a"][2]=2;m.publish(2);return G(m),G(e)
def inner_member_late():
    e=ens();m=e["m0"];k=late(m);m.unpublish(2);m["o/b"][2]=2;k[2]=7;m["a"][2]=2;m.publish(2);return G(m)
def inner_late():
    e=ens();m=e["m0"];k=late(m,n="d/k");m.unpublish(2);m["o/b"][2]=2;m["a"][2]=2;m.publish(2);return G(m),G(e)
def inner_late_ens():
    e=ens();m=e["m0"];k=late(m,n="d/k");e.unpublish(2)
    for q in("m0","m1"): e[q]["o/b"][2]=2;e[q]["a"][2]=2
    e.publish(2);return G(e)
def fresh():
    e=ens();e.resize(time={"time":[24]});m=e["m0"];m["a"][4]=2;m["o/b"][4]=2;m.publish(4);return G(m),m.latest()
run([inner_member,inner_member_mix,inner_member_late,inner_late,inner_late_ens,fresh])
