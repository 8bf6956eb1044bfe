# shellcheck shell=bash
# Installs the pinned tools of .ci/run, by package name, from the registries that the machine is configured with.

readonly TOOLS_DIRECTORY=${XDG_CACHE_HOME:-$HOME/.cache}/allstop-ci
export PATH=$TOOLS_DIRECTORY/bin:$PATH

declare -rA GO_TOOLS=(
  [buf]=github.com/bufbuild/buf/cmd/buf@v1.75.0
  [buildifier]=github.com/bazelbuild/buildtools/buildifier@v0.0.0-20260904073137-eaa4d125b423
  [golangci-lint]=github.com/golangci/golangci-lint/v2/cmd/golangci-lint@v2.15.0
  [gotestsum]=gotest.tools/gotestsum@v1.13.0
  [protoc-gen-go]=google.golang.org/protobuf/cmd/protoc-gen-go@v1.36.12
  [protoc-gen-go-grpc]=google.golang.org/grpc/cmd/protoc-gen-go-grpc@v1.6.2
  [protoc-gen-go-vtproto]=github.com/planetscale/vtprotobuf/cmd/protoc-gen-go-vtproto@v0.6.0
)

install_go_tools() {
  local name
  for name in "$@"; do
    GOBIN=$TOOLS_DIRECTORY/bin go install "${GO_TOOLS[$name]}"
  done
}

install_debian_packages() {
  (($(dpkg-query --list "$@" 2>/dev/null | grep --count '^ii') == $#)) && return
  apt-get update -qq
  DEBIAN_FRONTEND=noninteractive apt-get install -qq --no-install-recommends "$@"
}

# Puts the program of each Debian package on the PATH as unpacked-NAME. Installing them would start daemons, and make Meson use sccache.
unpack_debian_programs() {
  local name directory
  mkdir -p "$TOOLS_DIRECTORY/bin"
  for name in "$@"; do
    directory=$TOOLS_DIRECTORY/debian/$name
    [[ -x $TOOLS_DIRECTORY/bin/unpacked-$name ]] && continue
    mkdir -p "$directory"
    apt-get update -qq
    (cd "$directory" && apt-get download -qq "$name" && dpkg --extract "$name"_*.deb .)
    ln -sf "$directory/usr/bin/$name" "$TOOLS_DIRECTORY/bin/unpacked-$name"
  done
}

# Puts only the named program on the PATH, optionally under another name, so that the environment's node and compilers do not shadow the machine's.
install_conda_program() {
  local program=$1 package=$2 installed_name=${3:-$1}
  local prefix=$TOOLS_DIRECTORY/conda/${package/=/-}
  [[ -x $prefix/bin/$program ]] || micromamba create --yes --quiet --prefix "$prefix" --channel conda-forge "$package"
  mkdir -p "$TOOLS_DIRECTORY/bin"
  # shellcheck disable=SC2016 # The wrapper expands $PATH and $@ when it runs.
  printf '#!/usr/bin/env bash\nPATH=%q:$PATH exec %q "$@"\n' "$prefix/bin" "$prefix/bin/$program" >"$TOOLS_DIRECTORY/bin/$installed_name"
  chmod +x "$TOOLS_DIRECTORY/bin/$installed_name"
}

# Installs bazel-MAJOR. The package's own script splits arguments, and its embedded helpers do not find their libraries.
install_bazel() {
  local version=$1
  local prefix=$TOOLS_DIRECTORY/conda/bazel-$version name=bazel-${version%%.*}
  install_conda_program bazel-real "bazel=$version" "$name"
  printf '#!/usr/bin/env bash\nJAVA_HOME=%q LD_LIBRARY_PATH=%q exec %q "$@"\n' "$prefix/lib/jvm" "$prefix/lib" "$prefix/bin/bazel-real" >"$TOOLS_DIRECTORY/bin/$name"
}

install_npm_packages() {
  local directory
  for directory in "$@"; do
    npm ci --prefix "$directory" --no-audit --no-fund
  done
}

# Unpacks the upstream tarball of Debian's lua5.4 into output_directory. It enables deb-src in a
# private copy of the sources list, and leaves the machine's APT configuration unchanged.
download_lua_source() {
  local output_directory=$1
  local apt_directory=$output_directory.apt
  mkdir -p "$output_directory" "$apt_directory"/{sources,lists/partial}
  sed 's/^Types: .*/Types: deb-src/' /etc/apt/sources.list.d/debian.sources >"$apt_directory/sources/debian.sources"
  local options=(
    -qq -o Dir::Etc::SourceList=/dev/null -o "Dir::Etc::SourceParts=$apt_directory/sources"
    -o "Dir::State::Lists=$apt_directory/lists" -o "Dir::Cache=$apt_directory"
  )
  apt-get "${options[@]}" update
  (cd "$apt_directory" && apt-get "${options[@]}" source --download-only lua5.4)
  tar --extract --file "$apt_directory"/lua5.4_*.orig.tar.gz --directory "$output_directory" --strip-components 1
}
