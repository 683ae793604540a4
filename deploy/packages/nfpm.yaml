# The Debian package. release.sh runs nfpm on this file, from inside the unpacked tarball.
name: perch
arch: ${ARCH}
version: ${DEB_VERSION}
version_schema: none
section: net
priority: optional
maintainer: The Perch authors
homepage: https://github.com/kestrel-mobile/perch
description: |
  network control plane for a routed private cloud
  Perch keeps every host's forwarding table in step with where the VMs are.
  This package has the control server, the route reflector, the edge, the host
  agent and the command line. It enables, starts and restarts nothing by itself.
depends:
  - systemd | systemd-sysusers
contents:
  - {src: bin/perch, dst: /usr/bin/perch}
  - {src: bin/perch-host, dst: /usr/bin/perch-host}
  - {src: deploy/systemd/perch-*, dst: /usr/lib/systemd/system/}
  - {src: deploy/systemd/perch.sysusers, dst: /usr/lib/sysusers.d/perch.conf}
  - {src: completion/perch.bash, dst: /usr/share/bash-completion/completions/perch}
  - {src: completion/perch.zsh, dst: /usr/share/zsh/vendor-completions/_perch}
  - {src: completion/perch.fish, dst: /usr/share/fish/vendor_completions.d/perch.fish}
  - {src: deploy/gateway/perch-gateway-rules, dst: /usr/bin/perch-gateway-rules}
  - {src: deploy/gateway/perch-gateway.tmpfiles, dst: /usr/lib/tmpfiles.d/perch-gateway.conf}
  - {src: deploy/gateway/bird.conf, dst: /usr/share/perch/gateway/bird.conf}
  - {src: deploy/gateway/bird6.conf, dst: /usr/share/perch/gateway/bird6.conf}
  - {src: deploy/prometheus/*, dst: /usr/share/perch/prometheus/}
  - {src: "*.md", dst: /usr/share/doc/perch/}
  - {src: docs/*, dst: /usr/share/doc/perch/docs/}
  - {dst: /etc/perch, type: dir}
scripts:
  postinstall: ../postinst
  preremove: ../prerm
  postremove: ../postrm
