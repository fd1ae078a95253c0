# `terrace up` and `terrace start` ended on a full disk

**Found by** the independent check of the operator's tools.

**How it showed.** `terrace up --retention 240h`, which is the manual's way to free a disk, ended with "no space left on device". `terrace start` stopped its nodes as soon as they were ready.

**Cause.** Both took a failure to write their own small files for fatal: the settings, and the endpoints file. And `terrace up` gave its nodes 5 minutes, however much log a store had to read.

**Fix.** On a full disk they say so, run the nodes, and write each file once there is room. So it is for renewed certificates, and a log that cannot be made goes to standard error.
A resumed cluster has no deadline. A new one still ends, since its replicas' ports must be on disk before they start.

**Tests.** `TestUpResumesOnAFullDisk` and `TestTheEndpointsFileWaitsForRoom`. Both commands were also run on a full tmpfs.

**Cost.** A run that is stopped before there is room has not saved its new settings. It says when it has.
