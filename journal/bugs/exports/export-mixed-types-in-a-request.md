# An export put a series' histograms and floats in one request (18.2)

A model testing the clients found it, with export-loses-histograms-before-a-marker.py. Cortex kept 1 of 18 histograms, and answered 200.
The fix of 7.1 caused it.

**Cause.** Cortex commits a request's floats, then its integer histograms, then its float histograms. A later staleness marker made the
histograms out of order, which a commit cannot report. The export only began a new entry of the request at a change of type.

**Fix.** A series moves on to the next request where its type goes back in that order. Ending the request at each change would have
cost two requests for each series of a failed scrape. The first try forgot that whole histograms are sent as integers, and a seeded test showed it.

**Test.** `TestSamplesOfAnyTypesStayInOrder`, seen to fail. The tests' receiver now drops such samples in silence. The script gets 18.
