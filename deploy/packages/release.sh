#!/usr/bin/env bash
# Builds a Debian package and a tarball for each architecture, and their checksums. The same commit gives the same bytes.
#
#   release.sh DIR
#
# VERSION, such as v1.2.0 or v1.2.0-rc1, overrides what git says. ARCHES overrides "amd64 arm64".
set -euo pipefail
umask 022
mkdir -p "${1:?usage: release.sh DIR}"
out=$(realpath "$1")
here=$(dirname "$(realpath "$0")")
cd "$here/../.."

# A commit with no tag gets the last tag and its own time, so that dpkg sorts it between two releases.
version_from_git() {
	local version
	if ! version=$(git describe --tags --match 'v[0-9]*' --exact-match 2>/dev/null); then
		version=$(git describe --tags --match 'v[0-9]*' --abbrev=0 2>/dev/null || echo v0.0.0)
		version+=$(TZ=UTC git log -1 --date=format-local:%Y%m%d%H%M%S --abbrev=7 --format=+%cd.%h) || return 0
	fi
	[ -z "$(git status --porcelain)" ] || version+=.dirty
	echo "$version"
}

version=${VERSION:-$(version_from_git)}
if ! [[ $version =~ ^v?[0-9]+\.[0-9]+\.[0-9]+[-+.0-9a-z]*$ ]]; then
	echo "release.sh: '$version' is no version: set VERSION to one like v1.2.0" >&2
	exit 1
fi
number=${version#v}
export SOURCE_DATE_EPOCH=${SOURCE_DATE_EPOCH:-$(git log -1 --format=%ct 2>/dev/null || date +%s)}
export CGO_ENABLED=0

work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
cp "$here"/{postinst,prerm,postrm} "$work"
go -C "$here/nfpm" build -o "$work/nfpm" github.com/goreleaser/nfpm/v2/cmd/nfpm

mkdir -p "$work/common/completion" "$work/done"
cp --parents README.md CHANGELOG.md docs/*.{md,svg,png} docs/internals/* deploy/{systemd,gateway}/* deploy/prometheus/{alerts,prometheus}.yml "$work/common"
for shell in bash zsh fish; do
	go run -trimpath ./cmd/perch completion $shell >"$work/common/completion/perch.$shell"
done

for arch in ${ARCHES:-amd64 arm64}; do
	name=perch_${number}_linux_$arch
	cp -r "$work/common" "$work/$name"
	GOOS=linux GOARCH=$arch go build -trimpath -o "$work/$name/bin/" \
		-ldflags "-w -X $(go list -m)/internal/node/settings.release=v$number" ./cmd/...
	chmod -R u=rwX,go=rX "$work/$name"
	tar -C "$work" --sort=name --owner=0 --group=0 --numeric-owner --mtime="@$SOURCE_DATE_EPOCH" -cf - "$name" | gzip -n >"$work/done/$name.tar.gz"
	# To dpkg, 1.2.0~rc1 comes before 1.2.0.
	(cd "$work/$name" && ARCH=$arch DEB_VERSION=${number//-/\~} ../nfpm package --config "$here/nfpm.yaml" --target "../done/perch_${number}_$arch.deb" >/dev/null)
done

(cd "$work/done" && sha256sum perch_* >SHA256SUMS)
rm -f "$out"/perch_*.{deb,tar.gz}
mv "$work"/done/* "$out"
ls -1 "$out"/perch_* "$out/SHA256SUMS"
