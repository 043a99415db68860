# TLS keys were never renewed

A tester, which was a model, found it by reading 0.7.0. One key of AES-GCM may seal about 24 million full records, or
390 GB. A busy connection between nodes passes that within minutes, and OpenSSL does not renew keys by itself.

**Fix.** A connection counts its records both ways. After 4 million, it calls `SSL_key_update` before its next write, and
asks the peer to renew its key too. A peer of 0.7.0 does so, since that is part of TLS 1.3. So either end of a connection
protects both directions. Every call has an answer, so no end reads for long without writing.

By hand, a build that renews after every 7 records wrote and read right cells against 0.7.0, as its client and as its
nodes.

**Cost.** Two records of 27 bytes for each 64 GB or less. etcd 3.4 speaks only TLS 1.2, which cannot renew keys, but that
traffic is small.

**Test.** `TlsKeys.AreRenewedAtBothEndsThoughOnlyOneCounts` in `host_test` counts the renewals on the wire.
