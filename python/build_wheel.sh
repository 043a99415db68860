#!/usr/bin/env bash
# Makes dist/upwell-*.whl for glibc 2.28 and later, one for each Python that is named, or for all.
# Each holds the clients, the `upwell` command, etcd and their shared libraries. Needs only micromamba.
set -euo pipefail
cd "$(dirname "$0")/.."
source packaging/packages.sh

PYTHONS=(3.11 3.12 3.13 3.14)
# The last build that runs on the libstdc++ of RHEL 8. It asks for an older zlib than it needs.
PROTOBUF='libprotobuf=3.20.1=h6239696_0'

[[ $MICROMAMBA ]] || { echo "building the wheels needs micromamba on the PATH" >&2 && exit 1; }
(($# == 0)) || PYTHONS=("$@")
work=$PWD/build-wheel
install_conda "$work/tools" $(listed conda build library wheel)
install_conda "$work/tools" --no-deps "$PROTOBUF"
use_conda "$work/tools"
export CCACHE_BASEDIR=$PWD CCACHE_NOHASHDIR=1 # The Pythons' builds share most of their objects.

rm -rf "$work/bundle" "$work/plain"
install -D -t "$work/bundle/bin" "$work"/tools/bin/{etcd,etcdctl}
python packaging/notices.py "$work/tools" "$work/bundle/licenses" etcd $(listed conda library)
cp packaging/etcd.NOTICE "$work/bundle/licenses/etcd/NOTICE"

# build_wheel VERSION
build_wheel() {
  "$work/python-$1/bin/python" -m pip wheel -q --disable-pip-version-check --no-deps \
    --wheel-dir "$work/plain/$1" -Cbuild-dir="$work/$1" -Ccmake.args=--preset=release \
    -Ccmake.define.UPWELL_BUNDLE="$work/bundle" .
  auditwheel repair --plat "manylinux_2_28_$(uname -m)" --only-plat --wheel-dir dist \
    "$work/plain/$1"/*.whl 2>"$work/plain/$1/log" || { cat "$work/plain/$1/log" >&2 && return 1; }
}

for version in "${PYTHONS[@]}"; do install_conda "$work/python-$version" "python=$version" pip; done
say "Building wheels for Python ${PYTHONS[*]}"
build_wheel "${PYTHONS[0]}"
others=()
for version in "${PYTHONS[@]:1}"; do
  build_wheel "$version" &
  others+=($!)
done
for job in "${others[@]}"; do wait "$job"; done
ls dist/*.whl
