# `terrace up` announced a copied cluster 12 s early

**Found by** the checks of restores.

**How it showed.** On a copy of its folder, `terrace up` wrote the endpoints file, and the first query then waited for 12 s.

**Cause.** A copy may be a restore, so reads wait until agents have had time to look for their writes. Every node is ready meanwhile, and rightly: all engines are alike then, and a balancer should keep them.

**Fix.** It announces the cluster once an engine has answered a query from the store. After 30 s it says why none has, and goes on, since a repair can take minutes.

**Test.** `TestACopiedClusterAnswersOnceItIsUp`.
