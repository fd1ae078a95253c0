#!/usr/bin/env python3
"""32.10 by other triggers: an alert does not wait for a sample that is 100 s late, if it reads 1,100 series that come every 10 minutes
(`many`, the default), or one that comes each hour (`hourly`). Control: 900 series. Takes 5 minutes."""
from paging import *

MODE = (sys.argv[1:] or ['many'])[0]
EVERY, COUNT = {'many': (600, 1100), 'hourly': (3600, 1), 'control': (600, 900)}[MODE]


def story(rig):
    rig.cluster()
    rig.send(lambda t: [(S('up', host='a'), 1)])
    due = int(time.time()) + 45
    send = lambda *times: write(rig.url('agent-eu'), [(S('queue_depth', host='a', queue=f'q{i}'), t, 500) for t in times for i in range(COUNT)])[0] // 100 == 2
    if not send(*range(due - 3 * EVERY, due, EVERY)):
        raise NoScene('the history was not taken')
    window = f'queue_depth{{host="a"}}[{EVERY + 60}s]'
    rig.install({'a.yaml': [group('g', '15s', alert('Deep', f'max(last_over_time({window})) > 100'), alert('Silent', f'absent_over_time({window})'))]})
    rig.until(lambda: rig.paged('Deep'), 40, 'the page')
    sleep_until(due + 100)
    for t in range(due, due + 200, EVERY):
        sleep_until(t)
        rig.until(lambda: send(t), 10, 'a write')
    sleep_until(due + 200)
    resolved, again, silent = rig.paged('Deep', 'resolved'), rig.paged('Deep', since=due), rig.paged('Silent')
    return resolved or silent, f'no sample is missing in the end; Deep was resolved {len(resolved)} times and paged again {len(again)} times; Silent paged {len(silent)} times'


run(story)
