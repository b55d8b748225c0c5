#!/bin/sh
# Usage: build-deb.sh BINARY OUTPUT_DIRECTORY
# Builds a Debian package around an already built binary. Needs dpkg-dev.
set -eu
umask 022
binary=$(realpath "$1")
mkdir -p "$2"
output_directory=$(realpath "$2")
cd "$(dirname "$0")"
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
root=$work_directory/debian/groupstore
documentation=$root/usr/share/doc/groupstore

install -D --strip "$binary" "$root/usr/bin/groupstore"
install -D -m 644 -t "$root/usr/lib/systemd/system" groupstore@.service
install -D -t "$root/DEBIAN" debian/postinst debian/prerm debian/postrm
install -D -m 644 ../LICENSE "$documentation/copyright"
cp -r ../README.md ../CHANGELOG.md ../docs ../monitoring examples "$documentation"
for entry in bash:bash-completion/completions/groupstore zsh:zsh/vendor-completions/_groupstore \
    fish:fish/vendor_completions.d/groupstore.fish; do
    "$binary" completions "${entry%:*}" >"$work_directory/completion"
    install -D -m 644 "$work_directory/completion" "$root/usr/share/${entry#*:}"
done

cd "$work_directory"
# dpkg-shlibdeps requires this file.
touch debian/control
libraries=$(dpkg-shlibdeps -O "$root/usr/bin/groupstore")
cat >"$root/DEBIAN/control" <<CONTROL
Package: groupstore
Version: $("$binary" --version | cut -d ' ' -f 2)
Architecture: $(dpkg --print-architecture)
Maintainer: groupstore maintainers
Installed-Size: $(du -sk "$root" | cut -f 1)
Depends: adduser, ${libraries#*=}
Section: net
Priority: optional
Description: S3-compatible object store with a group-commit write path
 One binary runs a gateway, a storage node or an index node, as the systemd
 units groupstore@gateway, groupstore@storage and groupstore@index.
CONTROL
dpkg-deb --root-owner-group -Zgzip --build "$root" "$output_directory"
