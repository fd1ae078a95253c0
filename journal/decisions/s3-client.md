# What the store assumes of S3

## The problem

The fence turns three replies into promises: a PUT's success, a GET's "absent", and the end of a listing. A client that reports any of them wrongly loses acknowledged writes.

## The client

Agents share the binary, so its memory counts 40,000 times.

| Client | Adds to a bare binary | Memory at start | Modules |
|---|---|---|---|
| **aws-sdk-go-v2** | 2.2 MB | 0.3 MB | 11 |
| minio-go | 1.8 MB | 0.8 MB | 19 |
| Thanos's objstore, S3 alone | 6.6 MB | 1.9 MB | 49 |
| gocloud, S3 alone | 16 MB | 1.1 MB | 41 |

The last two also have folders, but by their code neither syncs. So the folder is our own.

## Assumptions

They were read against S3's API reference, as the SDK's service/s3 v1.114.4 carries it, and Amazon's pages on conditional writes and consistency. Amazon's service itself was not tried.

| S3 says | So |
|---|---|
| `If-None-Match: *` gets 412 if the key exists, and 409 `ConditionalRequestConflict` in a race, to be retried. | The client retries a 409, and never takes it for "exists". |
| A retry after a lost reply gets 412 for its own write (aws/aws-sdk-java-v2#6580). All four clients above did so against a mock. | After a 412 the log reads the object and compares it. Each claim has a nonce. |
| A missing key gets 404 only with `s3:ListBucket`, and otherwise 403. | Only the code `NoSuchKey` means absent. A bare 404 may be a proxy's. |
| GETs and listings that start after a PUT's success see it. Nothing is promised of writes during a listing. | A new owner lists twice. |
| A listing's 200 may hold invalid XML, and a page may be short. Directory buckets do not list in order. | Only `IsTruncated` being false ends a listing, and disorder is an error. |
| The last request of a multipart upload may fail inside a 200. | The SDK detects it, and a test keeps it so. |
| A success means the whole object is stored, and comes with its ETag. | A success without one is an error. |

The last was missed at first: the SDK takes any 200 for a stored object, so a proxy's maintenance page acknowledged a write.
The first fix asked for an ETag at the end of a multipart upload too. MinIO passed, but Ceph 16 sends none there, so no object over 32 MiB could be stored. That reply must name its key instead.
The check at a first start had a like hole. If all its racing writes failed, the one that followed won alone, and a server that ignores the condition passed. Now one write must be refused.

## Servers

| | Syncs before its 200 | 8 writers race for a key | Power cut after 200 PUTs |
|---|---|---|---|
| Ceph 16.2.15 | Yes | One winner, 674 of 674 | None lost |
| MinIO 2025-01-20 | The file, but not the rename | One winner, 805 of 805 | 3, 2 and 6 lost, with four processes |
| SeaweedFS 4.18 | No | One winner, 64 of 64 | Not run |
| Garage 2.2.0 | No | All 8 win | Not run |

So MinIO serves for quick tests, and Ceph for faults.
