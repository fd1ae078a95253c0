"""A proxy before a node, which knows the process behind each connection, and can hold back or slow its bytes."""
import os, socket, threading, time
cuts, rates = set(), {}  # by (caller, target)
def caller(c, port):
    for line in open("/proc/net/tcp").readlines()[1:]:
        f = line.split()
        if f[1].endswith(":%04X" % port) and f[9] != "0":
            for n in sorted(c.nodes, key=lambda n: n.role not in ("aggregator", "engine")):
                try:
                    for fd in os.listdir(f"/proc/{n.process.pid}/fd"):
                        try:
                            if os.readlink(f"/proc/{n.process.pid}/fd/{fd}") == f"socket:[{f[9]}]": return n.name
                        except OSError: pass
                except OSError: pass
def before(c, name, target):
    address = c.address(); split = lambda a: (a.split(":")[0], int(a.split(":")[1]))
    server = socket.create_server(split(address), backlog=512)
    def pump(a, b, key):
        try:
            while data := a.recv(32768):
                while key in cuts: time.sleep(.1)
                if key in rates: time.sleep(len(data) / rates[key])
                b.sendall(data)
        except OSError: pass
        for s in (a, b):
            try: s.shutdown(socket.SHUT_RDWR)
            except OSError: pass
    def serve(a, port):
        key = (caller(c, port), name)
        try: b = socket.create_connection(split(target))
        except OSError: return a.close()
        for s in (a, b): s.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        threading.Thread(target=pump, args=(a, b, key), daemon=True).start(); pump(b, a, key)
    def accept():
        while True:
            a, (_, port) = server.accept(); threading.Thread(target=serve, args=(a, port), daemon=True).start()
    threading.Thread(target=accept, daemon=True).start()
    return "http://" + address
