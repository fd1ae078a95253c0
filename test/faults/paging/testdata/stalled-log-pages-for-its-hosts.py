#!/usr/bin/env python3
"""While one log of 16 takes no writes, rules run without its hosts, and TerraceRawStoreDown does not fire.

Control: no fault. Takes 3 minutes. Needs MINIO."""
from paging import *
import http.client, re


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
                if fault and self.path.startswith(fault['log']):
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
    for i in range(20):  # Each host has a queue of its own.
        rig.send(lambda t, i=i: [(S('up', host=f'h{i}'), 1)] if (t + i) % 5 == 0 else [], step=1, history=120)
    rig.install({'r.yaml': [group('g', '15s', alert('Quiet', 'count_over_time(up[1h]) unless count_over_time(up[30s])', '15s'))]})
    time.sleep(40)
    if rig.pages:
        raise NoScene('there was a page before the fault')
    folders = sorted({p.split('segment/')[0] for p in puts[-200:] if re.search(r'/\d+/segment/', p)})
    if not CONTROL:
        fault['log'] = folders[len(folders) // 2]
    time.sleep(120)
    quiet, down = [p['labels']['host'] for p in rig.paged('Quiet')], len(rig.paged('TerraceRawStoreDown'))
    return quiet or fault and not down, f'all 20 hosts kept sending; {quiet} paged as quiet, and TerraceRawStoreDown paged {down} times'


run(story)
