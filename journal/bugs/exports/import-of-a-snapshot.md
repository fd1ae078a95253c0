# The manual offered a snapshot that lacks samples (18.5)

A model testing the clients found it: 40 of 80 samples arrived. Prometheus leaves the out-of-order samples of its head out of a snapshot, and the
manual offered that as equal to the stopped server's folder. Nothing in a snapshot shows what is missing, so only the manual could change.
It now names the folder first, and says when a snapshot will do. There is no test, and the script, which imports a snapshot, still gets 40.
