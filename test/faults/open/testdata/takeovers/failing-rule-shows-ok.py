#!/usr/bin/env python3
"""One rule's requests to the raw node are broken off. How long does it show as ok, and how late does the next rule of its group page? 3.5 minutes.
The bug shows if it is still ok after 100 s. Control: no request is broken off."""
from paging import *


def story(rig):
    raw = Link(rig, 'raw-link', 'raw')
    rig.cluster(flags={'raw': ('--advertise', rig.url('raw-link'))})
    began, fail = float('inf'), False
    rig.send(lambda t: [(S('errors', host='a'), 0), (S('broken', host='a'), int(t >= began))])
    rig.install({'a.yaml': [group('g', '15s', alert('Errors', 'label_replace(errors, "x", "", "", "") > 0'), alert('Broken', 'broken > 0'))]})
    rig.until(lambda: rig.rule('Errors').get('health') == 'ok', 40, 'an evaluation')

    def watch(data):
        if fail and b'label_replace' in data and b'catalog' not in data and b'Errors' not in data:
            raise OSError
    raw.watch, fail, began, noticed = watch, not CONTROL, time.time(), None
    while time.time() < began + (40 if CONTROL else 170) and not (noticed and rig.paged('Broken')):
        if not noticed and rig.rule('Errors')['health'] == 'err':
            noticed = round(time.time() - began)
            rig.say(rig.rule('Errors').get('lastError'))
        time.sleep(1)
    paged = [round(p['at'] - began) for p in rig.paged('Broken')]
    return not CONTROL and (noticed or 170) > 100, f'the rule showed as failing after {noticed} s; the next rule paged after {paged} s'


run(story)
