#!/usr/bin/env bash
# Starts and stops six-node MinIO, SeaweedFS and Garage clusters on loopback.
set -euo pipefail

readonly SERVER_COUNT=6 BUCKET=bench

exit_with_usage() {
    cat >&2 <<'USAGE'
usage: peer_cluster.sh start PEER INSTALL_PREFIX DATA_DIRECTORY SYNC_MODEL
       peer_cluster.sh counts DATA_DIRECTORY   print sync counts summed over all processes
       peer_cluster.sh stop DATA_DIRECTORY     kill the cluster and delete DATA_DIRECTORY

PEER             minio            defaults, parity 2
                 minio-osync      minio with MINIO_FS_OSYNC=on (calls the host-wide sync(2))
                 seaweedfs        replication 002, fsync path rule, S3 endpoint
                 seaweedfs-default  replication 002, no fsync path rule, S3 endpoint
                 garage           replication_factor 3, data_fsync and metadata_fsync on
                 garage-default   replication_factor 3, both fsync options off
INSTALL_PREFIX   contains bin/minio, bin/weed or bin/garage
DATA_DIRECTORY   must not exist; start writes the client settings to DATA_DIRECTORY/client.env
SYNC_MODEL       none | count (no delay) | parallel (2-10 ms) | serial (2-10 ms)

Environment: SYNCDELAY (default: syncdelay), SERVER_CPUS (default: 0-15)
USAGE
    exit 2
}

exit_with_error() {
    echo "peer_cluster.sh: $*" >&2
    exit 1
}

generate_hex() { od -An -v -N"$1" -tx1 /dev/urandom | tr -d ' \n'; }

# Prints the start time of a running process. It distinguishes a process from a reused PID.
get_start_time() { awk '$3 != "Z" || $20 > 1 { print $22 }' "/proc/$1/stat" 2>/dev/null || true; }

list_running_pids() {
    local pid start_time
    while read -r pid start_time _; do
        if [[ $(get_start_time "$pid") == "$start_time" ]]; then echo "$pid"; fi
    done <"$data_directory/cluster.pids"
}

wait_until() {
    local deadline=$((SECONDS + 40))
    until "$@" >>"$data_directory/logs/setup.log" 2>&1; do
        ((SECONDS < deadline)) || exit_with_error "40 s timeout waiting for: $*"
        sleep 0.1
    done
}

fetch_url() { curl --silent --fail --noproxy '*' --max-time 10 "$@"; }

send_s3_request() {
    fetch_url --aws-sigv4 aws:amz:us-east-1:s3 --user "$access_key:$secret_key" \
        --header 'x-amz-content-sha256: UNSIGNED-PAYLOAD' "$@"
}

# Appends "PID START_TIME ROLE NAME" to cluster.pids for the server and its wrapper.
spawn_server() {
    local name=$1 pid
    shift
    taskset -c "${SERVER_CPUS:-0-15}" "${wrapper[@]}" "$@" \
        </dev/null >"$data_directory/logs/$name.log" 2>&1 &
    pid=$!
    disown
    if ((${#wrapper[@]})); then
        echo "$pid $(get_start_time "$pid") wrapper $name" >>"$data_directory/cluster.pids"
        wait_until pgrep -P "$pid"
        pid=$(pgrep -P "$pid")
    fi
    echo "$pid $(get_start_time "$pid") server $name" >>"$data_directory/cluster.pids"
    server_pids+=("$pid")
}

start_minio() {
    local osync=$1 index endpoint drives=()
    export MINIO_ROOT_USER=$access_key MINIO_ROOT_PASSWORD=$secret_key
    export MINIO_UPDATE=off MINIO_CALLHOME_ENABLE=off MINIO_BROWSER=off
    export MINIO_STORAGE_CLASS_STANDARD=EC:2 MINIO_FS_OSYNC=$osync
    # Permits a DATA_DIRECTORY on the root filesystem.
    export MINIO_ROOTDRIVE_THRESHOLD_SIZE=1MiB
    for ((index = 1; index <= SERVER_COUNT; index++)); do
        endpoints+=("127.0.0.1:$((9000 + index))")
        drives+=("http://${endpoints[-1]}$data_directory/node$index")
    done
    for ((index = 1; index <= SERVER_COUNT; index++)); do
        # In a container, MinIO needs this to identify a loopback endpoint as its own.
        export _MINIO_SERVER_LOCAL=${endpoints[index - 1]}
        spawn_server "node$index" "$install_prefix/bin/minio" server \
            --certs-dir "$data_directory/certs" --address "${endpoints[index - 1]}" "${drives[@]}"
    done
    for endpoint in "${endpoints[@]}"; do
        wait_until check_minio_drives "$endpoint"
        wait_until send_s3_request "http://$endpoint/"
    done
    wait_until send_s3_request -X PUT "http://${endpoints[0]}/$BUCKET"
}

# MinIO accepts writes with only a quorum online, which would understate the work per PUT.
check_minio_drives() {
    send_s3_request "http://$1/minio/admin/v3/info" | grep -c "\"onlineDisks\":$SERVER_COUNT"
}

check_seaweedfs_nodes() {
    [[ $(fetch_url http://127.0.0.1:10333/dir/status | grep -o '"Url"' | wc -l) == "$SERVER_COUNT" ]]
}

start_seaweedfs() {
    local fsync=$1 index master=127.0.0.1:10333
    local weed=("$install_prefix/bin/weed" -logtostderr=true) bind=(-ip=127.0.0.1 -ip.bind=127.0.0.1)
    local lance_flags=()
    # Version 4.48 opens one more port by default, and 4.18 does not have the flag.
    if [[ $("${weed[@]}" filer -h 2>&1) == *s3.port.lance* ]]; then lance_flags=(-s3.port.lance=0); fi
    cat >s3.json <<JSON
{"identities": [{"name": "bench", "actions": ["Admin", "Read", "Write", "List"],
  "credentials": [{"accessKey": "$access_key", "secretKey": "$secret_key"}]}]}
JSON
    mkdir master filer
    spawn_server master "${weed[@]}" master "${bind[@]}" -port=10333 -peers=none \
        -mdir="$data_directory/master" -defaultReplication=002 -telemetry=false
    wait_until fetch_url "http://$master/dir/status"
    for ((index = 1; index <= SERVER_COUNT; index++)); do
        mkdir "node$index"
        spawn_server "node$index" "${weed[@]}" volume "${bind[@]}" -port=$((10000 + index)) \
            -dir="$data_directory/node$index" -max=32 -master=$master -dataCenter=dc1 -rack=rack1
    done
    wait_until check_seaweedfs_nodes
    spawn_server filer "${weed[@]}" filer "${bind[@]}" -port=10888 -master=$master \
        -defaultStoreDir="$data_directory/filer" -localSocket="$data_directory/filer.sock" \
        -s3 -s3.ip.bind=127.0.0.1 -s3.port=10900 -s3.port.iceberg=0 "${lance_flags[@]}" \
        -s3.config="$data_directory/s3.json" -s3.localSocket="$data_directory/s3.sock"
    endpoints=(127.0.0.1:10900)
    wait_until send_s3_request -X PUT "http://${endpoints[0]}/$BUCKET"
    if [[ $fsync == true ]]; then
        "${weed[@]}" shell -master=$master -filer=127.0.0.1:10888 >>logs/setup.log 2>&1 \
            <<<"fs.configure -locationPrefix=/buckets/ -fsync -apply"
        grep -Eq '"fsync": +true' logs/setup.log || exit_with_error "fs.configure did not set fsync"
    fi
    # The default of 3 volumes on random servers can leave a volume server without writes.
    wait_until fetch_url "http://$master/vol/grow?collection=$BUCKET&replication=002&count=12"
}

run_garage_command() {
    local index=$1
    shift
    "$install_prefix/bin/garage" -c "$data_directory/node$index.toml" "$@" 2>>logs/setup.log
}

start_garage() {
    local fsync=$1 index endpoint rpc_secret node_addresses=()
    rpc_secret=$(generate_hex 32)
    # The default log level writes one line per request.
    export RUST_LOG=warn
    for ((index = 1; index <= SERVER_COUNT; index++)); do
        endpoints+=("127.0.0.1:$((11000 + index))")
        cat >"node$index.toml" <<TOML
metadata_dir = "$data_directory/node$index/metadata"
data_dir = "$data_directory/node$index/data"
replication_factor = 3
data_fsync = $fsync
metadata_fsync = $fsync
rpc_bind_addr = "127.0.0.1:$((11100 + index))"
rpc_public_addr = "127.0.0.1:$((11100 + index))"
rpc_secret = "$rpc_secret"

[s3_api]
api_bind_addr = "${endpoints[-1]}"
s3_region = "us-east-1"
TOML
        spawn_server "node$index" "$install_prefix/bin/garage" -c "node$index.toml" server
    done
    for ((index = 1; index <= SERVER_COUNT; index++)); do
        wait_until run_garage_command $index status
        for endpoint in "${node_addresses[@]}"; do
            wait_until run_garage_command $index node connect "$endpoint"
        done
        node_addresses+=("$(run_garage_command $index node id -q)")
    done
    wait_until run_garage_command 1 layout assign -z zone1 -c 100G "${node_addresses[@]%@*}"
    wait_until run_garage_command 1 layout apply --version 1
    wait_until run_garage_command 1 bucket create $BUCKET
    wait_until run_garage_command 1 key import --yes "$access_key" "$secret_key"
    wait_until run_garage_command 1 bucket allow --read --write --key "$access_key" $BUCKET
    for endpoint in "${endpoints[@]}"; do
        wait_until send_s3_request "http://$endpoint/$BUCKET"
    done
}

start_cluster() {
    local peer=$1 sync_model=$2
    case $sync_model in
        none) wrapper=() ;;
        count) wrapper=(--min-ms 0 --max-ms 0) ;;
        parallel) wrapper=(--min-ms 2 --max-ms 10) ;;
        serial) wrapper=(--min-ms 2 --max-ms 10 --serial) ;;
        *) exit_with_usage ;;
    esac
    if ((${#wrapper[@]})); then
        local syncdelay
        syncdelay=$(command -v "${SYNCDELAY:-syncdelay}") || exit_with_error "syncdelay not found; set SYNCDELAY"
        # MinIO writes small xl.meta files with one write per O_DSYNC open and no sync call.
        wrapper=("$(realpath "$syncdelay")" "${wrapper[@]}" --delay-dsync-open --)
    fi
    [[ ! -e $data_directory ]] || exit_with_error "DATA_DIRECTORY $data_directory already exists"
    mkdir -m 700 "$data_directory" "$data_directory/logs"
    cd "$data_directory"
    touch cluster.pids logs/setup.log
    trap 'tail -n 5 logs/*.log >&2; stop_cluster' EXIT

    access_key=GK$(generate_hex 12) secret_key=$(generate_hex 32) endpoints=() server_pids=()
    case $peer in
        minio) start_minio off ;;
        minio-osync) start_minio on ;;
        seaweedfs) start_seaweedfs true ;;
        seaweedfs-default) start_seaweedfs false ;;
        garage) start_garage true ;;
        garage-default) start_garage false ;;
        *) exit_with_usage ;;
    esac
    cat >client.env <<ENV
ENDPOINTS=$(IFS=,; echo "${endpoints[*]}")
SERVER_PIDS=$(IFS=,; echo "${server_pids[*]}")
ACCESS_KEY=$access_key
SECRET_KEY=$secret_key
ENV
    trap - EXIT
}

print_sync_counts() {
    local pid start_time role name log_file log_files=()
    while read -r pid start_time role name; do
        [[ $role == wrapper ]] || continue
        if [[ $(get_start_time "$pid") == "$start_time" ]]; then kill -USR1 "$pid"; fi
        log_files+=("$data_directory/logs/$name.log")
    done <"$data_directory/cluster.pids"
    sleep 0.2
    for log_file in "${log_files[@]}"; do
        grep -ao 'syncdelay: delayed=.*' "$log_file" | tail -n 1
    done | tr ' ' '\n' |
        awk -F= '$2 > 0 && $1 !~ /^(mean|max)_/ { totals[$1] += $2 }
                 END { for (name in totals) print name "=" totals[name] }' | sort
}

check_cluster_stopped() { [[ -z $(list_running_pids) ]]; }

stop_cluster() {
    list_running_pids | xargs -r kill -KILL 2>/dev/null || true
    wait_until check_cluster_stopped
    rm -rf -- "$data_directory"
}

case ${1:-}:$# in
    start:5)
        install_prefix=$(realpath -e "$3") data_directory=$(realpath "$4")
        start_cluster "$2" "$5"
        ;;
    counts:2 | stop:2)
        data_directory=$(realpath "$2")
        [[ -f $data_directory/cluster.pids ]] || exit_with_error "$data_directory/cluster.pids does not exist"
        if [[ $1 == stop ]]; then stop_cluster; else print_sync_counts; fi
        ;;
    *) exit_with_usage ;;
esac
