"""Uploads in parts under random faults, in the archive and a backup."""
import s3lib as lib, random, uuid, hashlib, re, collections, time, numpy as np, upwell
from urllib.parse import *
from s3lib import say
lib.Handler.do_POST = lib.Handler.do_GET
def story(s):
    R, ups, cnt, plain, on = random.Random(1), {}, collections.Counter(), s.s3.answer, [True]
    def answer(m, url, h, body):
        key, q = unquote(urlsplit(url).path)[1:], dict(parse_qsl(urlsplit(url).query, True))
        if "uploads" not in q and "uploadId" not in q: return plain(m, url, h, body)
        f = R.choice(["ok"] * 5 + ["500", "after500", "afterdrop", "200error", "200blank", "gone"]) if on[0] else "ok"; cnt[m, f] += 1; u = q.get("uploadId")
        if f == "500": return lib.refusal(500, "InternalError")
        if f == "200error" and m == "POST": return 200, {"ETag": '"x"'}, b"  \n<Error><Code>InternalError</Code></Error>"
        if f == "200blank" and m == "POST": return 200, {}, b'<?xml version="1.0"?>\n   '
        if f == "gone" and R.random() < .4: ups.pop(u, None)
        if u is None: ups[u := uuid.uuid4().hex] = {}; r = 200, {}, f"<R><UploadId>{u}</UploadId></R>".encode()
        elif u not in ups: return lib.refusal(404, "NoSuchUpload")
        elif m == "DELETE": ups.pop(u); r = 204, {}, b""
        elif m == "PUT": ups[u][int(q["partNumber"])] = body; r = 200, {"ETag": f'"{hashlib.md5(body).hexdigest()}"'}, b""
        else:
            p = ups.pop(u); s.s3.objects[key] = b"".join(p[int(n)] for n in re.findall(rb"<PartNumber>(\d+)", body)); cnt["stored"] += 1; r = 200, {}, b"<R><ETag>x</ETag></R>"
        return None if f == "afterdrop" else lib.refusal(500, "InternalError") if f == "after500" else r
    s.s3.answer = answer
    c = s.up("--shards=1", "--memory=512MiB", timeout=60); n = 5 * 2**20; a = c.create_array("a", (2, n), "i4", chunks=(1, n), codec="none"); a.keep_history(None); bad = 0
    for t in range(10):
        v = np.random.default_rng(t).integers(1, 2**31, (2, n), "i4"); a[:] = v; c.flush(); s.run("evict", "--tier=disk"); bad += not np.array_equal(a[:], v)
        code, text = s.run("backup", "s3://backups/b", "--keep=1", check=False); cnt["backup", code] += 1
        if code: say(text[:200])
        else: bad += not np.array_equal(upwell.open_archive("s3://backups/b")["a"][:], v)
        if lib.now() > 100: break
    say(t + 1, bad, dict(cnt), len(ups)); return bad
lib.main(story)
