#!/usr/bin/env bash
# Builds Debian 13's OpenSSL as static libraries in this user's cache, and prints their directory.
# Delete that directory to get Debian's latest fixes at the next build.
set -euo pipefail
source "$(dirname "$0")/packages.sh"

prefix=${XDG_CACHE_HOME:-$HOME/.cache}/upwell/openssl-debian13
mkdir -p "$prefix"
echo "$prefix"
exec 9>"$prefix/lock"
flock 9
[[ ! -e $prefix/complete ]] || exit 0

echo "Building Debian 13's OpenSSL in $prefix" >&2
work=$(mktemp -d)
trap '(($? == 0)) || tail -n 40 log >&2; rm -rf "$work"' EXIT
cd "$work"
exec >log
fetch_debian13 source openssl 2>&1
# It takes the system's settings, authorities and modules.
env -u CFLAGS -u CC perl openssl-*/Configure no-shared no-apps no-docs no-tests -fPIC \
  --prefix=/usr --libdir="lib/$(gcc -print-multiarch)" --openssldir=/usr/lib/ssl
make -j "$(nproc)" build_libs 2>&1
cp libcrypto.a libssl.a "$prefix"
touch "$prefix/complete"
