# shellcheck shell=sh
# Sourced by the other scripts, from the repository's root.

PATH=$PATH:/usr/sbin:/sbin:$HOME/.cargo/bin

# need PROGRAM:PACKAGE...: installs the Debian packages whose programs are missing.
need() {
    missing=
    for pair in "$@"; do
        command -v "${pair%%:*}" >/dev/null || missing="$missing ${pair#*:}"
    done
    [ -n "$missing" ] || return 0
    if ! command -v apt-get >/dev/null; then
        echo "Install what Debian calls$missing, then try again." >&2
        exit 1
    fi
    echo "Installing$missing"
    sudo=
    [ "$(id -u)" = 0 ] || sudo=sudo
    $sudo apt-get update -qq
    # shellcheck disable=SC2086
    $sudo env DEBIAN_FRONTEND=noninteractive apt-get install -qq --no-install-recommends $missing >/dev/null
}

need_compiler() {
    if ! command -v cargo >/dev/null; then
        echo "Install Rust 1.95 or later from https://rustup.rs, then try again." >&2
        exit 1
    fi
    need cc:build-essential
}

# Real daemons run in namespaces of their own, and never touch the host's network.
need_namespaces() {
    need ip:iproute2 unshare:util-linux ping:iputils-ping traceroute:traceroute
    if ! unshare --map-root-user --net ip tuntap add mode tun; then
        echo "This needs user and network namespaces and /dev/net/tun. Try it as root." >&2
        exit 1
    fi
}

# Only root outside any user namespace can load the kernel's relay.
is_real_root() {
    [ "$(id -u)" = 0 ] && grep -Eq '^ *0 +0 +4294967295$' /proc/self/uid_map
}

# build_commit COMMIT: builds that commit's daemon under target/, and prints its path.
build_commit() {
    need_compiler >&2
    source=$PWD/target/commits/$(git rev-parse --verify "$1^{commit}") || return
    mkdir -p "$source"
    git archive "$1" | tar -x -C "$source"
    cargo build --release --locked -p neap --manifest-path "$source/Cargo.toml" --target-dir "$source/target" || return
    echo "$source/target/release/neap"
}
