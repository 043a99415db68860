import upwell, netCDF4, threading, http.client
from http.server import *
from lib import *
def story(c,folder,control):
  c.create_group("p")
  with serving("p") as s:
    st={"n":0,"k":0,"do":None}
    class H(BaseHTTPRequestHandler):
        def log_message(*a): pass
        def do_GET(h):
            st["n"]+=1
            if st["n"]==st["k"]: st["do"]()
            k=http.client.HTTPConnection(s.split("/")[2]); k.request("GET",h.path,headers=dict(h.headers)); r=k.getresponse(); b=r.read()
            h.send_response(r.status)
            for a,v in r.getheaders():
                if a.lower() not in("transfer-encoding","content-length","connection"): h.send_header(a,v)
            h.send_header("Content-Length",str(len(b))); h.end_headers(); h.wfile.write(b)
    P=ThreadingHTTPServer(("127.0.0.1",0),H); threading.Thread(target=P.serve_forever,daemon=True).start()
    i=0
    for pre in ["","/published","/window"]:
      for n0,what in [(0,"step"),(1,"step"),(1,"var"),(2,"unpublish"),(1,"unpublish")]:
        out=[]
        for k in range(2,7):
            i+=1; g=c.create_group(f"p/g{i}"); g.create_array("time",0,"i4",dims="time",attrs={"units":"hours since 2027-01-01"}); g.create_array("v",(0,3),"f4",dims=("time","x"))
            for t in range(n0): g.append({"time":t+1,"v":[5]*3})
            def var(): g.create_array("w",(4,),"f4",dims="y")[:]=5
            st.update(n=0,k=k,do={"step":lambda:g.append({"time":9,"v":[5]*3}),"var":var,"unpublish":lambda:g.unpublish(n0-1)}[what])
            for again in range(2):
              try:
                with netCDF4.Dataset(f"http://127.0.0.1:{P.server_port}{pre}/dap/p/g{i}") as d:
                    v=d["v"][:]; t=d["time"][:]; out.append(f"{len(v)}"+("" if (v==5).all() is not np.False_ and not (t==0).any() else f"BAD{v.tolist()}{t.tolist()}"))
              except Exception as e: out.append("E")
            out.append("|")
        print(pre,n0,what,*out,flush=True)
run(story)
