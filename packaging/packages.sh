# Installs what dependencies.txt lists. For scripts to source.

PACKAGING=$(dirname "$(realpath "${BASH_SOURCE[0]}")")
MICROMAMBA=$(type -P micromamba || echo "${MAMBA_EXE:-}")

say() { printf '\n== %s\n' "$*" >&2; }

# listed debian|conda PURPOSE... prints the packages, one to a line.
listed() {
  awk -v column="$([[ $1 == debian ]] && echo 2 || echo 3)" -v wanted=" ${*:2} " \
    'NF && index(wanted, " " $1 " ") && $column != "-" { print $column }' \
    "$PACKAGING/dependencies.txt" | tr , '\n' | sort -u
}

# install_debian PURPOSE...
install_debian() {
  local missing=() root=() package
  for package in $(listed debian "$@"); do
    [[ $(dpkg-query -W -f '${db:Status-Status}' "$package" 2>/dev/null) == installed ]] ||
      missing+=("$package")
  done
  ((${#missing[@]})) || return 0
  say "Installing ${missing[*]}"
  ((EUID == 0)) || root=(sudo)
  "${root[@]}" apt-get update -qq
  "${root[@]}" env DEBIAN_FRONTEND=noninteractive \
    apt-get install -y -qq --no-install-recommends "${missing[@]}"
  # Debian starts an etcd of its own, open to every local user. Upwell needs only the program.
  if [[ " ${missing[*]} " == *" etcd-server "* && -d /run/systemd/system ]]; then
    "${root[@]}" systemctl disable --now etcd
  fi
}

# install_conda PREFIX PACKAGE... adds what that environment lacks.
install_conda() {
  local prefix=$1 verb=create
  if [[ -e $prefix/installed ]]; then
    printf '%s\n' "${@:2}" | grep -qvxFf "$prefix/installed" || return 0
    verb=install
  fi
  say "Installing packages from conda-forge in $prefix"
  # Two at once can unpack over each other in the cache of packages.
  flock "$MICROMAMBA" "$MICROMAMBA" "$verb" --yes --prefix "$prefix" --override-channels \
    --channel conda-forge --log-level error "${@:2}" >/dev/null
  printf '%s\n' "${@:2}" >>"$prefix/installed"
}

# use_conda PREFIX makes builds take their compilers and libraries from that environment alone.
use_conda() {
  export PATH=$1/bin:$PATH CMAKE_PREFIX_PATH=$1 PKG_CONFIG_LIBDIR=$1/lib/pkgconfig
  export LDFLAGS=-Wl,-rpath,$1/lib
  unset PKG_CONFIG_PATH CFLAGS CXXFLAGS CPPFLAGS
}

# fetch_debian13 download|source PACKAGE... puts them in the current directory, checked against
# Debian's keys. It changes nothing outside that directory, and needs no root.
fetch_debian13() {
  local mirror kind=deb apt
  [[ $1 == download ]] || kind=deb-src
  mkdir -p lists/partial
  mirror=$(apt-get indextargets --no-release-info --format '$(REPO_URI)' 'Release: bookworm')
  echo "$kind ${mirror%%$'\n'*} trixie main" >sources.list
  apt=(apt-get -qq -o "Dir::Etc::SourceList=$PWD/sources.list" -o Dir::Etc::SourceParts=-
    -o "Dir::State::Lists=$PWD/lists" -o "Dir::Cache=$PWD/lists" -o "APT::Sandbox::User=$(id -un)")
  "${apt[@]}" update
  "${apt[@]}" "$@"
  rm -r lists
}

# unpack_debian13 DIRECTORY PURPOSE
unpack_debian13() (
  packages=$(listed debian "$2")
  [[ $(cat "$1/unpacked" 2>/dev/null) != "$packages" ]] || exit 0
  say "Unpacking" $packages "from Debian 13 in $1"
  mkdir -p "$1"
  cd "$1"
  fetch_debian13 download $packages
  for package in *.deb; do dpkg-deb -x "$package" .; done
  rm ./*.deb
  echo "$packages" >unpacked
)

# install_tools puts the programs that only tests and benchmarks run in .venv.
install_tools() {
  [[ -z $MICROMAMBA ]] || install_conda "$PWD/.venv/tools" $(listed conda tool)
  [[ $UPWELL_PACKAGES != debian ]] || unpack_debian13 "$PWD/.venv/debian13" newer
}

# Last on the PATH, so that they hide nothing.
use_tools() { PATH=$PATH:$PWD/.venv/tools/bin:$PWD/.venv/debian13/usr/bin; }
