from oplib import *
D="testers/steps/"; RES=Path(D+"res")
PY=lambda py: old(".venv/bin/python") if py=="old" else sys.executable
def go(site,py,prog,tag,pre,part,N,k):
    return [site.spawn("prog",[PY(py),D+prog,tag,pre,part,i,N,k],env=site.env()|{"RES":str(RES)},cwd=site.top) for i in range(k)]
def one(site,py,out,*w): return [site.spawn("prog",[PY(py),D+w[0],*w[1:]],env=site.env(),cwd=site.top,stdout=open(D+out,"w"))]
def wait(ps,w): say(w,[p.wait() for p in ps])
def story(site):
    site.binary=old(); site.found(3); say(site.top)
    wait(go(site,"old","wild.py","X","x","all",150,4)+go(site,"old","wild.py","Y","y","head",150,3)+one(site,"old","h2.old","h2.py")+one(site,"old","h3.old","h3.py"),"old")
    site.binary=NEW
    for m in (1,2): site.restart("node",m)
    wait(go(site,"new","prog.py","E","e","all",24,6)+one(site,"new","h1.mixed","h1.py"),"new client at level 7")
    wait(one(site,"old","t0","tick.py","make","o")+one(site,"new","t0","tick.py","make","n"),"tickets")
    live=go(site,"new","prog.py","F","f","all",16,4)+go(site,"old","prog.py","G","g","all",16,4)
    time.sleep(3); site.restart("node",3)
    assert within(40,lambda:site.levels()=={8}),site.levels()
    say("level 8")
    Path(D+"env").write_text(f"export UPWELL_CLUSTER={site.address} UPWELL_CREDENTIALS={site.credentials}\n")
    wait(one(site,"old","t.old","tick.py","use","o")+one(site,"new","t.new","tick.py","use","n")+live+go(site,"new","wild.py","Y","y","tail",150,4)+one(site,"old","h1.oldclient","h1.py"),"new")
    site.kill(*site.all("node"))
    for m in site.machines: site.start("node",m)
    site.run("status","--wait=60s"); say("all replayed",[p.poll() for p in site.running.values()])
    within(500,lambda:(RES/"stop2").exists())
main(story,900)
