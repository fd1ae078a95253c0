# Cortex v1.21 as Terrace's raw store: one of three replicas on one machine. Start each with
#
#   terrace cortex cortex -config.file=cortex.yaml -config.expand-env
#
# and these variables. terrace cortex checks the set-up, mends what a power cut left in the logs, and then becomes Cortex.
#
# On separate machines give blocks_storage an object store, and set GOGC=200 and GOMEMLIMIT to three quarters of the memory.
# For more load, run more such rings of three, each with its own PEERS and its own bucket.
#
#   NAME                               differs for each replica
#   HTTP_PORT, GRPC_PORT, GOSSIP_PORT  differ for each replica
#   PEERS                              all three gossip addresses, separated by commas
#   ADDRESS                            this machine's IP address; loopback by default
#   DATA                               the same directory for all three
#   TENANTS                            true keeps tenants apart, and then every request needs one: give --raw-tenant
#
# Cortex believes whoever reaches its ports. So with an ADDRESS beyond loopback, make certificates with
#
#   terrace certs --dir cortex-certs raw:cortex agent:terrace
#
# and set these too. The HTTP and gRPC ports then take only those certificates, and Terrace's nodes get theirs from client.yaml.
# Gossip is then encrypted, but Cortex does not check who sends it: let only the ring's machines reach GOSSIP_PORT.
#
#   TLS                                true
#   CERT, CA                           the paths of cortex/cortex.raw.pem and cortex/ca.pem

# terrace cortex turns the next line into a comment. Started without it, Cortex stops here, since it could show samples
# in the wrong series after a power cut, or answer from a part of its blocks.
${TERRACE_CORTEX:put terrace cortex before the command that starts Cortex}: true

# No query frontend: its cache would hide late samples.
target: distributor,ingester,querier,store-gateway,compactor
auth_enabled: ${TENANTS:false}
name_validation_scheme: utf8

server:
  http_listen_address: ${ADDRESS:127.0.0.1}
  http_listen_port: ${HTTP_PORT}
  grpc_listen_address: ${ADDRESS:127.0.0.1}
  grpc_listen_port: ${GRPC_PORT}
  grpc_server_max_recv_msg_size: 104857600
  grpc_server_max_send_msg_size: 104857600
  grpc_server_max_concurrent_streams: 1000
  http_server_write_timeout: 5m
  log_level: warn
  http_tls_config: &server_tls
    {cert_file: "${CERT}", key_file: "${CERT}", client_ca_file: "${CA}", client_auth_type: RequireAndVerifyClientCert}
  grpc_tls_config: *server_tls

memberlist:
  node_name: ${NAME}
  bind_addr: ["${ADDRESS:127.0.0.1}"]
  bind_port: ${GOSSIP_PORT}
  advertise_addr: ${ADDRESS:127.0.0.1}
  advertise_port: ${GOSSIP_PORT}
  join_members: [${PEERS}]
  abort_if_cluster_join_fails: false
  pull_push_interval: 5s
  rejoin_interval: 10s
  tls_enabled: ${TLS:false}
  tls_cert_path: "${CERT}"
  tls_key_path: "${CERT}"
  tls_ca_path: "${CA}"
  tls_server_name: raw.terrace.invalid

ingester_client:
  grpc_client_config:
    tls_enabled: ${TLS:false}
    tls_cert_path: "${CERT}"
    tls_key_path: "${CERT}"
    tls_ca_path: "${CA}"
    tls_server_name: raw.terrace.invalid

distributor:
  shard_by_all_labels: true
  remote_timeout: 20s
  # With a fixed set of replicas for each series, every read quorum meets every write quorum.
  extend_writes: false
  # Under overload, refuse at once what would otherwise time out after the work was done. Agents back off.
  instance_limits: {max_inflight_push_requests: 512}
  # Leave use_stream_push off: it takes a stream that has ended for an acknowledgement.

ingester:
  # Tracking them is a second look-up for each sample, and an eighth of all the work.
  active_series_metrics_enabled: false
  # Writes do not wait for the slowest replica, so its backlog needs a bound.
  instance_limits: {max_inflight_push_requests: 1024}
  lifecycler:
    id: ${NAME}
    address: ${ADDRESS:127.0.0.1}
    # No zone, but the last span in which this replica may have lost writes. The controller reads it here, also through a load balancer.
    availability_zone: ${TERRACE_ZONE}
    min_ready_duration: 0s
    final_sleep: 0s
    unregister_on_shutdown: false
    tokens_file_path: ${DATA}/${NAME}/ingester.tokens
    ring:
      replication_factor: 3
      kvstore: {store: memberlist}

querier:
  active_query_tracker_dir: ${DATA}/${NAME}/queries
  max_concurrent: 100
  # Late samples are only in ingesters, however old their timestamps, so every read must ask them.
  query_ingesters_within: 0s
  # Otherwise a replica whose clock is behind cuts each read short, and calls it a success.
  max_query_into_future: 0s
  # Writes and live reads need no bucket. Ingesters have these hours even on a new disk, which agents fill.
  query_store_after: 3h
  # Only this replica's own gateway. Another's, if it were frozen, would hold a read for 30 s.
  store_gateway_addresses: "${ADDRESS:127.0.0.1}:${GRPC_PORT}"
  # Otherwise a look-up of label names gathers every series of its selector.
  ingester_label_names_with_matchers: true
  store_gateway_client:
    tls_enabled: ${TLS:false}
    tls_cert_path: "${CERT}"
    tls_key_path: "${CERT}"
    tls_ca_path: "${CA}"
    tls_server_name: raw.terrace.invalid

blocks_storage:
  backend: filesystem
  filesystem: {dir: "${DATA}/blocks"}
  # A gateway does not merge blocks that overlap: it skips samples. So it must read only what the compactor has merged, and
  # leave the rest to the ingesters.
  bucket_store:
    sync_dir: ${DATA}/${NAME}/sync
    sync_interval: 5m
    # An ingester's block is left out for this long, by when it has been merged and is ignored. The compactor's are read at once.
    consistency_delay: 2h30m
    ignore_deletion_mark_delay: 45m
    # The index does not say which blocks are the compactor's. A ring has few enough to list.
    bucket_index: {enabled: false}
  tsdb:
    dir: ${DATA}/${NAME}/tsdb
    # Longer than the out-of-order window. Otherwise an ingester drops a block of late samples as soon
    # as it is uploaded, and reads miss them until the block is discovered.
    retention_period: 60h
    out_of_order_cap_max: 120
    wal_compression_type: snappy

store_gateway:
  sharding_enabled: false

compactor:
  compaction_interval: 15m
  data_dir: ${DATA}/${NAME}/compactor
  sharding_enabled: true
  sharding_ring:
    instance_id: ${NAME}
    instance_addr: ${ADDRESS:127.0.0.1}
    wait_stability_min_duration: 0s
    kvstore: {store: memberlist}

limits:
  # Agents accept samples 50 hours old, and may take a while to deliver them.
  out_of_order_time_window: 56h
  creation_grace_period: 10m
  # Covers 30-day SLO rules. If you change it, give the controllers the same figure as --raw-retention.
  compactor_blocks_retention_period: 35d
  # Without this Cortex acknowledges native histograms and drops them.
  enable_native_histograms: true
  # Reducing a histogram's resolution would leave the store with other samples than the agent has.
  max_native_histogram_buckets: 0
  # Room for 5 million samples a second, and for loading history faster than that.
  ingestion_rate: 50000000
  ingestion_burst_size: 100000000
  max_series_per_user: 0
  max_series_per_metric: 0
  max_metadata_per_user: 100000
  max_metadata_length: 65536
  # What agents accept, and the host label that they may add.
  max_label_names_per_series: 257
  max_label_name_length: 65536
  max_label_value_length: 65536
  # A querier holds a whole answer in memory, at the expense of the ingester beside it. Chunks and bytes count
  # all three replicas. Stand-ins read an agent's series at once, so the first must exceed what one agent has.
  max_fetched_series_per_query: 100000
  max_fetched_chunks_per_query: 1000000
  max_fetched_chunk_bytes_per_query: 134217728
  max_fetched_data_bytes_per_query: 268435456
