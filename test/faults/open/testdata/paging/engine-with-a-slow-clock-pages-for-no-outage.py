#!/usr/bin/env python3
"""An engine that starts with its clock 10 minutes behind while the store is down never pages for that, and lets firing alerts expire (R4). About 6 minutes.

The raw node and the engine are killed, as by a power cut, and only the engine returns. The controller and the aggregator have the right time.
Alertmanager has it too. With `control` so has the engine."""
from paging import *


def story(rig):
    rig.cluster()
    rig.send(lambda t: [(S('errors', host='web'), 1), (S('up', host='web'), 1)])
    rig.install({'r.yaml': [group('g', '15s', alert('Errors', 'errors > 0'))]})
    rig.until(lambda: rig.paged('Errors'), 60, 'the first page')
    time.sleep(15)
    rig.kill('raw', 'engine1')
    rig.boot('engine1', 0 if CONTROL else -600)
    time.sleep(270)
    down, resolved = rig.paged('TerraceRawStoreDown'), rig.paged('Errors', 'resolved')
    return not down or resolved, f'after 270 s without the store, TerraceRawStoreDown has paged {len(down)} times, and Errors was resolved {len(resolved)} times'


run(story)
