#!/usr/bin/env bash
# Builds AWS's C libraries, which Debian lacks, into this user's cache, and prints their prefix.
# AWS publishes a matching set of their sources on PyPI, inside `awscrt`. With the argument
# `thread`, they are built for ThreadSanitizer, which otherwise cannot see their atomics.
set -euo pipefail
VERSION=0.38.3
SHA256=0c9ba8bcd504aec7a7fd1dadd7055e832ef5d9306896954c14ed36814a4a4e91
PARTS=(s2n aws-c-common aws-c-sdkutils aws-c-cal aws-c-io aws-checksums aws-c-compression
  aws-c-http aws-c-auth aws-c-s3)

prefix=${XDG_CACHE_HOME:-$HOME/.cache}/upwell/awscrt-$VERSION${1:+-$1}
[[ -z ${1:-} ]] || export CC=clang-19 CFLAGS="-fsanitize=$1 -gline-tables-only"
mkdir -p "$prefix"
echo "$prefix"
exec 9>"$prefix/lock"
flock 9
[[ ! -e $prefix/complete ]] || exit 0

echo "Building AWS's C libraries in $prefix" >&2
work=$(mktemp -d)
trap '(($? == 0)) || tail -n 40 log >&2; rm -rf "$work"' EXIT
cd "$work"
exec >log
unset PYTHONPATH # pip sets it while it builds Upwell, to hide itself.
python3 -m venv venv
echo "awscrt==$VERSION --hash=sha256:$SHA256" >requirements.txt
venv/bin/pip download --disable-pip-version-check --no-deps --no-binary awscrt -r requirements.txt
tar xf awscrt-*.tar.gz --strip-components=1
for part in "${PARTS[@]}"; do
  cmake -GNinja -S "crt/$part" -B "build/$part" --no-warn-unused-cli -Wno-dev \
    -DCMAKE_BUILD_TYPE=Release -DCMAKE_POSITION_INDEPENDENT_CODE=ON -DBUILD_TESTING=OFF \
    -DCMAKE_PREFIX_PATH="$prefix" -DCMAKE_INSTALL_PREFIX="$prefix" -DUSE_OPENSSL=ON \
    -DUNSAFE_TREAT_WARNINGS_AS_ERRORS=OFF
  cmake --build "build/$part" --target install
done
touch "$prefix/complete"
