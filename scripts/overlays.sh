# shellcheck shell=bash
# Sourced by scripts/bench-forwarding: starts and stops each system on a network of namespaces.
#
# Node 2 is the hub, and the others are its $edges. The caller sets ${neighbours[N]}, ${underlay[N,PEER]} for the address that
# node N has towards that peer, $family for the IP version of both underlay and overlay, and ${pinned[N]} for a node's cores.
# shellcheck disable=SC2154

on() { nsenter --net="/run/netns/n$1" "${@:2}"; }
on_each() { xargs -P32 -I{} nsenter --net='/run/netns/n{}' "${@:2}" <<<"${1// /$'\n'}"; }
daemon() { nsenter --net="/run/netns/n$1" taskset -c "${pinned[$1]:-$all_cores}" "${@:2}" &>"log$1" & daemons[$1]=$!; }
endpoint() { if [ "$family" = 4 ]; then echo "${underlay[$1,$2]}:$3"; else echo "[${underlay[$1,$2]}]:$3"; fi; }
forward() { printf 'net.%s\n' ipv{4,6}.conf.all.forwarding=1 ipv4.conf.{all,'*'}.send_redirects=0 | on 2 sysctl -qp -; }
ask() { "$neap" "$2" --json --socket "neap$1.sock"; }

# ip_on_each NODES COMMAND...: has all those nodes at once carry out the ip commands that this prints for node $n.
ip_on_each() {
    for n in $1; do "${@:2}" >"commands$n"; done
    on_each "$1" ip -batch 'commands{}'
}

kernel_routes() {
    echo "address add ${overlay[n]} dev lo $at_once"
    [ "$n" = 2 ] || { echo "route add $prefix via ${underlay[2,$n]} src ${overlay[n]}" && return; }
    for peer in $edges; do echo "route add ${overlay[peer]} via ${underlay[$peer,2]}"; done
}

start_kernel() {
    ip_on_each "$nodes" kernel_routes
    forward
}

configure_neap() {
    mkdir -p "state/$1"
    printf '%s\n' "name = 'n$1'" "id = $1" "addresses = ['${overlay[$1]}']" "control_socket = '/run/neap$1.sock'" \
        "state_dir = '/run/state/$1'" "${NEAP_SETTINGS:-}"
    [ "$1" != 2 ] || printf '%s\n' "${HUB_SETTINGS:-}" "${switches[@]}"
}

# Neap and WireGuard have keys of the same form.
make_keys() {
    for n in $nodes; do : "${public[n]:=$(umask 77 && wg genkey | tee "$n.key" | wg pubkey)}"; done
}

# A fleet that seals from end to end needs a policy, and so an inventory.
sealed_inventory() {
    echo "policy = {key = 'signing.key', sealed = true}"
    for n in $nodes; do
        printf '%s\n' '[[node]]' "name = 'n$n'" "id = $n" "public_key = '${public[n]}'" '[node.config]' "private_key_file = '/run/$n.key'"
        configure_neap "$n" | sed '/^name =/d; /^id =/d'
        for peer in ${neighbours[n]}; do
            ((peer < n)) || printf '%s\n' '[[tunnel]]' "a = 'n$n'" "b = 'n$peer'" "${peer_settings:-}" \
                "a_endpoint = '$(endpoint "$n" "$peer" 6328)'" "b_endpoint = '$(endpoint "$peer" "$n" 6328)'"
        done
    done
}

start_sealed_neap() {
    mkdir -p state
    "$neap" keygen --signing state/signing.key >/dev/null
    sealed_inventory >state/fleet.toml
    "$neap" fleet state/fleet.toml --out state/out >/dev/null
    for n in $nodes; do
        cp state/out/fleet.policy "state/$n/"
        daemon "$n" "$neap" run --config "state/out/n$n.toml"
    done
}

start_neap() {
    make_keys
    [[ $name != *+sealed* ]] || { start_sealed_neap && return; }
    for n in $nodes; do
        { echo "private_key_file = '$n.key'" && configure_neap "$n"; } >"neap$n.toml"
        for peer in ${neighbours[n]}; do
            printf '%s\n' '[[peer]]' "endpoint = '$(endpoint "$peer" "$n" 6328)'" "public_key = '${public[peer]}'" "${peer_settings:-}"
        done >>"neap$n.toml"
        daemon "$n" "$neap" run --config "neap$n.toml"
    done
}

start_neap-plain() {
    for n in $nodes; do
        configure_neap "$n" >"neap$n.toml"
        for peer in ${neighbours[n]}; do printf '%s\n' '[[peer]]' "interface = 'to$peer'"; done >>"neap$n.toml"
        daemon "$n" "$neap" run --config "neap$n.toml"
    done
}

start_wireguard-go() {
    make_keys
    for n in $nodes; do daemon "$n" wireguard-go --foreground "wg$n"; done
    for n in $nodes; do
        local peers=()
        for peer in ${neighbours[n]}; do
            allowed=$prefix
            [ "$n" != 2 ] || allowed=${overlay[peer]}
            peers+=(peer "${public[peer]}" endpoint "$(endpoint "$peer" "$n" 51820)" allowed-ips "$allowed")
        done
        until [ -S "wireguard/wg$n.sock" ]; do sleep 0.05; done
        wg set "wg$n" listen-port 51820 private-key "$n.key" "${peers[@]}"
        printf '%s\n' "address add ${overlay[n]}/${prefix#*/} dev wg$n" "link set wg$n txqueuelen 4096 up" | on "$n" ip -batch -
    done
    forward
}

# The hub routes between the edges, as it does for wireguard-go. Nebula's own relaying takes a tunnel for each pair of edges, and
# with many edges some of those never form. So its own addresses are in 10.8.0.0/16, and the overlay's lie behind them.
start_nebula() {
    [ -f ca.key ] || nebula-cert ca -name bench
    local own=() any='[{port: any, proto: any, host: any}]' behind routes hosts routines
    for n in $nodes; do own[n]=10.8${overlay[n]#10.9}; done
    for n in $nodes; do
        IFS=, read -ra routines <<<"${pinned[n]:-0,1,2,3}"
        if [ "$n" = 2 ]; then
            behind=$prefix hosts=
            routes=$(for peer in $edges; do echo "{route: ${overlay[peer]}/32, via: ${own[peer]}, metric: 9},"; done)
        else
            behind=${overlay[n]}/32 hosts="${own[2]}: ['$(endpoint 2 "$n" 4242)']" routines=("${routines[@]:0:4}")
            routes="{route: $prefix, via: ${own[2]}, metric: 9}"
        fi
        [ -f "n$n.key" ] || nebula-cert sign -name "n$n" -ip "${own[n]}/16" -subnets "$behind"
        echo "{pki: {ca: ca.crt, cert: n$n.crt, key: n$n.key}, static_host_map: {$hosts}, routines: ${#routines[@]},
               listen: {host: 0.0.0.0, port: 4242, read_buffer: 10485760, write_buffer: 10485760, udp_offloads: true},
               logging: {level: warning},
               tun: {dev: nebula, mtu: 1400, tx_queue: 4096, use_offloads: true, pin_threads: false, unsafe_routes: [$routes]},
               firewall: {default_local_cidr_any: true, inbound: $any, outbound: $any}}" >"nebula$n.yml"
        daemon "$n" nebula -config "nebula$n.yml"
    done
    on_each "$nodes" timeout 30 sh -c 'until ip route | grep -q "metric 9"; do sleep 0.05; done'
    ip_on_each "$nodes" nebula_routes
    forward
}

nebula_routes() { printf '%s\n' "address add ${overlay[n]} dev lo" "route add $prefix dev nebula src ${overlay[n]}"; }

# Starts $system, and waits until every edge reaches the hub and node 1.
start_overlay() {
    daemons=() overlay=()
    if [ "$family" = 4 ]; then prefix=10.9.0.0/16 at_once=; else prefix=fd00:9::/64 at_once=nodad; fi
    for n in $nodes; do
        if [ "$family" = 4 ]; then overlay[n]=10.9.$((n / 250)).$((n % 250)); else overlay[n]=fd00:9::$n; fi
    done
    "start_$system"
    for to in 2 1; do
        on_each "$edges" timeout 30 sh -c "until ping -c1 -W0.2 ${overlay[to]}; do sleep 0.1; done" \
            &>/dev/null || { tail log1 log2; exit 1; }
    done
}

stop() {
    if [[ $system = neap* && -n ${VERBOSE:-} ]]; then ask 2 status && ask 2 peers; fi
    [ ${#daemons[@]} = 0 ] || { kill -KILL "${daemons[@]}" && wait "${daemons[@]}" || true; } 2>/dev/null
    ip --all netns delete
    rm -rf wireguard state log*
}
