#!/usr/bin/env python3
"""History is loaded straight into the store while the controller is stopped, and the store is restarted. Summaries take it in.
A later restore loses it: no answer warns, and summaries keep it. Takes about 60 s. With `control` the store is not restarted."""
from nodes import *

QUERY = "sum by (host) (count_over_time(m[30m]))"


def scene(c, control):
    c.start()
    engine, agent, controller = c.engines[0], c.agents[0], c.controllers[0]
    live = lambda: agent.write(({"__name__": "m", "host": "web"}, [(now(), 1.0)]))
    live()
    c.raw.stop().back_up()
    c.raw.start().ready()
    time.sleep(3)
    controller.stop()
    c.raw.write(({"__name__": "m", "host": "loaded"}, [(now() - i * 1000, 1.0) for i in range(120, 20, -1)]))
    if not control:
        c.raw.stop().start().ready()
    controller.start().ready()
    live()
    time.sleep(2)
    c.install(QUERY, history="1h")
    c.wait()
    loaded = lambda a: {k[0]: v for k, v in points(a).items()}.get("host=loaded")
    until(lambda: loaded(engine.ask(QUERY, source="summary")) == 100, 100, "the history reaching summaries")
    c.raw.kill().restore()
    c.raw.start().ready()
    time.sleep(4)
    until(lambda: engine.ask(QUERY, source="raw")["status"] == "success", 90, "raw reads")
    live()
    c.wait(30, must=False)
    raw, summary = engine.ask(QUERY, source="raw"), engine.ask(QUERY)
    return (loaded(raw) != 100 and not raw.get("warnings"),
            f"100 were loaded; raw has {loaded(raw)}, warnings {raw.get('warnings')}; {summary.get('terrace')} has {loaded(summary)}, warnings {summary.get('warnings')}")


main(scene, agents=1)
