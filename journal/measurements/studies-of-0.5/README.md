# Studies of the causes of 0.5.0's bugs

Each is a model's review of commit 5524e0d2, mostly from reading. The bugs' own entries say where a fix went another way, and why.

- [Restores, gaps and imports](restores.md)
- [The ruler](rules.md)
- [The export](export.md)
- [The whole fleet's failures](limits.md)
- [HA pairs](pairs.md)
