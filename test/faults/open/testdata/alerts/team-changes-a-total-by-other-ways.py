#!/usr/bin/env python3
"""36.12 by other triggers: a team adds a series to a metric, and another owner's recorded total changes (G1). Takes about 90 s.

sender: payments' Prometheus sends the metric, and payments' rule sums it. third: payments records it, and billing's rule sums it.
The control has shop use names of its own."""
from guarding import *


def test(lab):
    lab.up()
    shop, payments, billing = lab.team("shop"), lab.team("payments"), lab.team("billing")
    lab.every(5, lambda: write(lab.writes, [({"__name__": "sender:orders:sum", "service": "checkout"}, [(now(), 5)])]))
    own = lambda name, value, service: "{record: '%s:orders:sum', expr: vector(%d), labels: {service: %s}}" % (name, value, service)
    total = lambda name: "{record: '%s:orders:total', expr: 'sum(%s:orders:sum)'}" % (name, name)
    def install(team, *lines):
        return lab.install(team, os.path.basename(team) + "/rules.yaml", rules(*lines), "--evaluate")
    for team, lines in ((payments, [total("sender"), own("third", 5, "checkout")]), (billing, [total("third")])):
        code, text = install(team, *lines)
        need(code == 0, text)
    for name in ("sender", "third"):
        until("the total", lambda: values(lab.engine, name + ":orders:total"))
    saw, taken = {}, []
    for name in ("sender", "third"):
        line = own("shop_" * CONTROL + name, 1000, "cart")
        code, _ = install(shop, *taken, line)
        taken += [line] * (code == 0)
        until(None, lambda: set(values(lab.engine, name + ":orders:total")) != {5}, 30)
        saw[name] = code, sorted(set(values(lab.engine, name + ":orders:total")))
    return any(v != [5] for _, v in saw.values()), f"shop's exit code, and the values of a total that was 5: {saw}"


main(test)
