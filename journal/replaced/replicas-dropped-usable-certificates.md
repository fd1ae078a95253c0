**Replaced.** This entry is about a mechanism that is gone. Its subject: the catalog in etcd.

# Controller replicas did not keep their certificates when the files became unusable

**Found by** the independent check of the operator's tools.

**How it showed.** A renewal cut two controllers' files short. Both logged "Keeping the certificates in use", but the third could not join them after a restart.

**Cause.** The port between replicas is etcd's, which takes paths and reads them at each handshake.

**Fix.** etcd is given files in memory, which the credential replaces in one step with each usable version. A copy in the data folder was rejected:
it would put the key in every backup, and fail on a full disk.

**Test.** `TestAControllerJoinsOthersWhoseCertificateFilesAreCutShort`. The first script passes.

**Cost.** A controller with certificates needs `/proc`.
