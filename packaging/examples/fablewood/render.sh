#!/bin/sh
# Usage: render.sh OUTPUT_DIRECTORY
# Writes OUTPUT_DIRECTORY/HOST/ROLE.toml for 60 storage nodes, 10 index nodes and 20 gateways.
#
# Ten racks hold six storage nodes, one index node and two gateways each. An object's six fragments
# and a shard's five replicas are in distinct racks, so both survive the loss of any two racks.
set -eu
output_directory=$1
rack_count=10
for entry in storage:60 index:10 gateway:20; do
    role=${entry%:*}
    for number in $(seq "${entry#*:}"); do
        host=$role-$number
        rack=rack-$(((number - 1) % rack_count + 1))
        mkdir -p "$output_directory/$host"
        cat "$(dirname "$0")/common.toml" "$(dirname "$0")/$role.toml" |
            sed "s/@HOST@/$host/g; s/@RACK@/$rack/g" >"$output_directory/$host/$role.toml"
    done
done
