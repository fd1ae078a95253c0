#!/usr/bin/env python3
"""A bucket whose writes are slow costs rules some evaluations.

Arguments: `slow N` (each PUT takes N s), `tail N` (one in ten does), `log 0` (one log's PUTs get 503). Control: no fault. Takes 5 minutes. Needs MINIO."""
from paging import *
import http.client, re
HOW, N = (sys.argv[1], float(sys.argv[2])) if len(sys.argv) > 2 else ('none' if CONTROL else 'slow', 7)


def story(rig):
    os.environ.update(MINIO_ROOT_USER='terrace', MINIO_ROOT_PASSWORD='terrace-secret', AWS_EC2_METADATA_DISABLED='true', MINIO_UPDATE='off', MINIO_BROWSER='off')
    os.makedirs(rig.path('minio', 'metrics'))
    keys = rig.put('keys', '[default]\naws_access_key_id = terrace\naws_secret_access_key = terrace-secret\n')
    rig.start('minio', os.environ['MINIO'], 'server', rig.path('minio'), '--address', rig.addr('minio'), '--certs-dir', rig.path('certs'))
    rig.until(lambda: call(rig.url('minio') + '/minio/health/cluster')[0] == 200, 60, 'MinIO')
    fault, puts = {}, []

    class Proxy(http.server.BaseHTTPRequestHandler):
        protocol_version, disable_nagle_algorithm = 'HTTP/1.1', True

        def forward(self):
            body = self.rfile.read(int(self.headers.get('Content-Length', 0)))
            if self.command == 'PUT':
                puts.append(self.path)
                if fault and (HOW == 'slow' or HOW == 'tail' and random.random() < .1):
                    time.sleep(N)
                if fault and HOW == 'log' and self.path.startswith(fault['log']):
                    self.send_response(503), self.send_header('Content-Length', '0'), self.end_headers()
                    return
            far = http.client.HTTPConnection(rig.addr('minio'), timeout=60)
            far.request(self.command, self.path, body, {k: v for k, v in self.headers.items() if k.lower() != 'expect'})
            reply = far.getresponse()
            data = reply.read()
            self.send_response_only(reply.status)
            for k, v in reply.getheaders():
                if k.lower() not in ('transfer-encoding', 'content-length', 'connection'):
                    self.send_header(k, v)
            self.send_header('Content-Length', reply.getheader('Content-Length', '0') if self.command == 'HEAD' else len(data))
            self.end_headers(), self.wfile.write(data), far.close()
        do_GET = do_PUT = do_HEAD = do_POST = do_DELETE = forward
    http.server.ThreadingHTTPServer.request_queue_size = 256
    rig.serve('s3', Proxy)
    rig.cluster(flags={'raw': ('--logs=16', '--bucket', f's3://metrics/store?endpoint={rig.url("s3")}&credentials={keys}')})
    burst = [0, 0]
    for i in range(20):  # Each host has a queue of its own.
        rig.send(lambda t, i=i: [(S(n, host=f'h{i}'), v) for n, v in (('up', 1), ('hot', int(burst[0] < t < burst[1]))) if (t + i) % 5 == 0], step=1, history=120)
    rig.quiet = True
    rig.install({'r.yaml': [group('g', '15s', record('hot:max', 'max(hot)'), alert('Hot', 'hot > 0', '15s'))]})
    time.sleep(40)
    began = time.time()
    burst[:] = began + 30, began + 100
    folders = [p.split('segment/')[0] for p in puts[-200:] if re.search(r'/\d+/segment/', p)]
    fault['log'] = sorted(set(folders))[len(set(folders)) // 2]
    rig.say(fault)
    acks = []
    while time.time() < began + 120:
        t = time.time()
        acks.append((write(rig.url('agent-eu'), [(S('probe', host=f'h{len(acks) % 20}'), t, 1)])[0], round(time.time() - t)))
        time.sleep(5)
    rig.say('writes', acks, 'hosts seen hot', call(rig.url('engine1') + '/api/v1/query?query=sum(max_over_time(hot[5m]))')[1][:160])
    rig.say([(r['name'], r['health'], r.get('lastError'), r['lastEvaluation'], r['evaluationTime']) for g in rig.groups() for r in g['rules'][:2]], time.strftime('%T'))
    fault.clear()
    time.sleep(60)
    paged = len(rig.paged('Hot'))
    return paged < 15, f"20 hosts were hot for 70 s, and {paged} paged; other pages {[(p['labels']['alertname'], p['status'], round(p['at'] - began)) for p in rig.pages if p['labels']['alertname'] != 'Hot']}; points at {list(points(rig, 'hot:max', began))}"


run(story)
