#!/usr/bin/env python3
"""32.8 by other triggers. engine2 reaches the Alertmanagers through links, and 8 critical alerts begin. All must page within 90 s.
  pager: it loses only the pager's Alertmanager.   flaky: so too, and the tickets' Alertmanager refuses one request in 3 of every engine.
  large: one plain Alertmanager; its link loses requests that carry alerts, and passes empty ones.   control: as the mode, with no fault of engine2."""
from harness import *
MODE = sys.argv[1] if sys.argv[1:] and sys.argv[1] != 'control' else 'flaky'


def proxy(rig, name, to, refuses):
    class Handler(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            body = self.rfile.read(int(self.headers.get('Content-Length', 0)))
            code, text = (502, '') if refuses(body) else call(rig.url(to) + self.path, body or None, {'Content-Type': 'application/json'})
            self.send_response(code or 502)
            self.send_header('Content-Length', str(len(text.encode())))
            self.end_headers()
            self.wfile.write(text.encode())
        do_POST = do_GET
    rig.serve(name, Handler)


def story(rig):
    rig.alertmanager('tickets')
    rig.addr('alertmanager')
    on, counts = [False], {'1': 0, '2': 0}

    def flaky(engine):
        counts[engine] += 1
        return MODE == 'flaky' and counts[engine] % 3 == 0
    proxy(rig, 'pager1', 'alertmanager', lambda b: False)
    proxy(rig, 'pager2', 'alertmanager', lambda b: on[0] and (MODE != 'large' or len(b) > 100))
    for e in '12':
        proxy(rig, 'tickets' + e, 'tickets', lambda b, e=e: flaky(e))

    def config(e):
        keep = lambda severity: dict(source_labels=['severity'], regex=severity, action='keep')
        sets = [routed(rig, 'pager' + e)] if MODE == 'large' else [routed(rig, 'pager' + e, **keep('critical')), routed(rig, 'tickets' + e, **keep('warning'))]
        return '--alerting-config', rig.put(f'alerting{e}.yml', {'alerting': {'alertmanagers': sets}})
    rig.cluster(engines=2, flags={'engine1': config('1'), 'engine2': config('2')})
    broken, rig.quiet = 0, True
    rig.send(lambda t: [(S('broken', host='a'), broken)])
    rig.install({'a.yaml': [group(f'g{i}', '15s', alert(f'Broken{i}', 'broken == 1', labels={'severity': 'critical'})) for i in range(8)]})
    rig.until(lambda: {g['engine'] for g in rig.groups()} == {'engine1', 'engine2'}, 60, 'both engines to run groups')
    time.sleep(15)
    on[0], broken, began = not CONTROL, 1, time.time()
    silent = lambda: [i for i in range(8) if not rig.paged(f'Broken{i}')]
    rig.wait(lambda: not silent(), 90)
    kept = sum(g['engine'] == 'engine2' for g in rig.groups())
    print([l for l in rig.cli('status', '--url', rig.url('engine1'), must=False).splitlines() if 'Problem' in l], {p['labels']['alertname'] for p in rig.pages})
    return silent(), f'{MODE}: {len(silent())} of 8 alerts have not paged after {time.time() - began:.0f} s; engine2 has {kept} groups'


run(story)
