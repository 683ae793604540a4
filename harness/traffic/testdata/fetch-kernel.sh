#!/usr/bin/env bash
# Unpacks Debian's Linux 6.12 into a directory, and installs nothing.
# With --oldest it takes the oldest Linux from 6.6 on that this release of Debian serves, in its backports too.
# usage: fetch-kernel.sh [--oldest] DIRECTORY
set -euo pipefail
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT

apt=()
if [ "$1" = --oldest ]; then
	shift
	# apt gets lists of its own, from the machine's mirror. The machine's settings stay as they are.
	release=$(. /etc/os-release && echo "$VERSION_CODENAME")
	mirror=$(apt-get indextargets --format '$(REPO_URI)' 'Origin: Debian' "Codename: $release" | sed -n 1p)
	mkdir -p "$work"/lists/partial
	cp /var/lib/apt/lists/*_* "$work/lists/"
	echo "deb $mirror $release-backports main" | cat - <(cat /etc/apt/sources.list 2>/dev/null) >"$work/sources.list"
	apt=(-o Dir::State::lists="$work/lists" -o Dir::Etc::sourcelist="$work/sources.list" -o Dir::Cache="$work")
	apt-get "${apt[@]}" update -q || echo "going on without the backports" >&2
	package=$(apt-cache "${apt[@]}" search --names-only '^linux-image-(6\.([6-9]|[1-9][0-9])|[7-9])\..*-cloud-amd64-unsigned$' | cut -d' ' -f1 | sort -V | sed -n 1p)
else
	# A meta-package names today's build. Debian 12 has the first beside its own 6.1, and Debian 13's own is 6.12.
	package=$(apt-cache depends linux-image-6.12-cloud-amd64 linux-image-cloud-amd64 | awk '$1 == "Depends:" && $2 ~ /^linux-image-6\.12\./ && !seen++ { print $2 }') || true
fi
[ -n "$package" ] || { echo "apt knows of no Linux 6.12 for amd64: use Debian 12 or 13, and run 'apt-get update'" >&2; exit 1; }
(cd "$work" && apt-get "${apt[@]}" download -q "$package")
dpkg-deb --extract "$work"/*.deb "$work/kernel"
[ -e "$work/kernel/lib" ] || ln -s usr/lib "$work/kernel/lib"
mkdir -p "$(dirname "$1")"
mv -T "$work/kernel" "$1"
