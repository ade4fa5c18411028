#cloud-config
# Makes a new Debian or Ubuntu server a relay of umbra @VERSION@.
# Fill in the link and a name below, and give this file to the provider as the server's "user data".
write_files:
  - path: /etc/umbra/relay.conf
    permissions: "0600"
    content: |
      @SETTINGS@
  # The web folder that has this release's .deb files. Their checksums are below, so it need not be trusted.
  - path: /etc/umbra/release-url
    content: |
      @URL@
  - path: /etc/umbra/install.sh
    content: |
      set -eu
      case $(dpkg --print-architecture) in
      @PACKAGES@
      *) echo "umbra: this release has no package for this processor" >&2; exit 1 ;;
      esac
      read -r url </etc/umbra/release-url
      case $url in
      http://* | https://*) ;;
      *) echo "umbra: /etc/umbra/release-url must name the web folder that has $package" >&2; exit 1 ;;
      esac
      folder=$(mktemp -d)
      trap 'rm -r "$folder"' EXIT
      cd "$folder"
      curl --fail --silent --show-error --location --globoff --retry 5 --retry-connrefused --output "$package" "${url%/}/$package"
      echo "$sum  $package" | sha256sum --check
      # A new server may still be installing its own updates.
      apt-get -o DPkg::Lock::Timeout=300 install --yes "./$package"
      if command -v ufw >/dev/null; then ufw allow umbra-relay; fi
runcmd:
  - [sh, /etc/umbra/install.sh]
