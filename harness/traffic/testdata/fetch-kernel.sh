#!/usr/bin/env bash
# Unpacks Debian's Linux 6.12 into a directory, and installs nothing.
# usage: fetch-kernel.sh DIRECTORY
set -euo pipefail
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT

# A meta-package names today's build. Debian 12 has the first beside its own 6.1, and Debian 13's own is 6.12.
package=$(apt-cache depends linux-image-6.12-cloud-amd64 linux-image-cloud-amd64 | awk '$1 == "Depends:" && $2 ~ /^linux-image-6\.12\./ && !seen++ { print $2 }') || true
[ -n "$package" ] || { echo "apt knows of no Linux 6.12 for amd64: use Debian 12 or 13, and run 'apt-get update'" >&2; exit 1; }
(cd "$work" && apt-get download -q "$package")
dpkg-deb --extract "$work"/*.deb "$work/kernel"
[ -e "$work/kernel/lib" ] || ln -s usr/lib "$work/kernel/lib"
mkdir -p "$(dirname "$1")"
mv -T "$work/kernel" "$1"
