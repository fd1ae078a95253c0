"""On a bucket at its quota, a raw node that restarts takes its logs down for reads too, and retention can free nothing. It takes about 90 s.

Two raw nodes run on a real MinIO. Its bucket gets a quota that leaves no room, so writes rightly get 503, and reads go on. One raw node is then
stopped and started. The stored history must be readable again within 45 s. With `control` the bucket has no quota. It needs curl.
"""
from harness import *
import hashlib


def scene(folder):
    bucket, now = minio(folder), int(time.time())
    cluster = Cluster(folder, raws=2, bucket=bucket("store"), raw_flags=["--logs=2"])
    blocks(f"{folder}/history", [({"__name__": "m", "host": f"h{i}"}, steady(1, now - 10 * DAY, now - DAY, 3600)) for i in range(20)])
    must("import", "--url", cluster.raw.url, f"{folder}/history")
    until("both nodes to own logs", lambda: all(name in command("store", "status", "--url", cluster.raw.url)[1] for name in ("raw0", "raw1")), 90, 1)

    def read():
        return ask(cluster.url, "count(count_over_time(m[2d]))")
    if not CONTROL:
        quota = json.dumps({"quota": 1, "size": 1, "quotatype": "hard"})
        must("-sf", "--noproxy", "*", "--aws-sigv4", "aws:amz:us-east-1:s3", "-u", "terrace:terrace-secret", "-X", "PUT", "-d", quota,
             "-H", "x-amz-content-sha256: " + hashlib.sha256(quota.encode()).hexdigest(),
             f"http://{bucket.host}:9000/minio/admin/v3/set-bucket-quota?bucket=metrics", program="curl")
        until("a write to be refused", lambda: b"no space" in push(cluster.agents[0].write, [({"__name__": "n", "host": "h0"}, [(time.time(), 1)])])[1])
    until("a read before the restart", lambda: read().value == 20)
    code, output = command("store", "retention", "3d", "--url", cluster.raw.url)
    say("terrace store retention:", code, output[-150:])

    cluster.raws[1].stop()
    cluster.raws[1].start()
    back = until(None, lambda: read().value == 20, 45, 1)
    return not back, "20 series", f"{read()}; terrace store retention ended with {code}"


play(scene)
