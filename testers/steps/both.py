import sys,os,glob,subprocess,upwell,tempfile
with tempfile.TemporaryDirectory() as d, upwell.local_cluster(nodes=2,directory=d+"/c",memory="128MiB",disk="256MiB") as c:
    env=os.environ|{"ON_MY_CLUSTER":"1","UPWELL_CLUSTER":c.address,"UPWELL_CREDENTIALS":d+"/c/credentials/admin","TMPDIR":d}
    fs=[f for f in glob.glob("testers/steps/*_*.py")]
    ps=[(f,subprocess.Popen([sys.executable,"-B",f],env=env,stdout=subprocess.PIPE,stderr=subprocess.STDOUT,text=True)) for f in fs]
    for f,p in ps: o=p.communicate()[0];print(os.path.basename(f)[:40],p.returncode,[l[:70] for l in o.splitlines()[-3:]])
