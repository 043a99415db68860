from oplib import *
N=int(sys.argv[1]); RES=Path("testers/steps/res"); RES.mkdir(exist_ok=True)
def go(site,py,tag,pre,part,k=4,first=0,stride=1):
    return [site.spawn("prog",[old(".venv/bin/python") if py=="old" else sys.executable,"testers/steps/prog.py",tag,pre,part,first+i*stride,N,k*stride],env=site.env()|{"RES":str(RES)},cwd=site.top) for i in range(k)]
def wait(ps,w): say(w,[p.wait() for p in ps])
def story(site):
    site.binary=old(); site.found(3); say(site.top)
    wait(go(site,"old","A","a","all")+go(site,"old","Bh","b","head",2),"old")
    wait(go(site,"old","L0","b","look",3),"look")
    site.binary=NEW
    for m in site.machines: site.restart("node",m)
    assert within(40,lambda:site.levels()=={8}),site.levels()
    Path("testers/steps/env").write_text(f"export UPWELL_CLUSTER={site.address} UPWELL_CREDENTIALS={site.credentials}\n")
    wait(go(site,"old","L1","b","look",2)+go(site,"new","L2","b","look",2),"look")
    site.run("backup",site.top/"bk"); say("backup")
    wait(go(site,"new","Bt","b","tail",1,0,2)+go(site,"old","Bt","b","tail",1,1,2)+go(site,"new","C","c","all",3)+go(site,"old","D","d","all",3),"new")
    for m in site.machines:
        site.kill(("node",m)); site.start("node",m); site.run("status","--wait=60s")
    say("replayed",[p.poll() for p in site.running.values()])
    within(900,lambda:(RES/"stop").exists())
    site.kill(*site.all("node"))
    for m in site.machines: site.start("node",m)
    site.run("status","--wait=60s"); say("all replayed",[p.poll() for p in site.running.values()])
main(story,1200)
