---
# It comes before the installation, so that a refusal leaves the machine as it was.
- name: Require that the package's gateway accepts each gateway's file
  ansible.builtin.shell:
    cmd: |
      set -eo pipefail
      shopt -s nullglob
      files=({{ qmesh_gateways_dir | quote }}/*/gateway.toml) started={{ qmesh_started_gateway | quote }} status=0
      [ "${files[*]}" ] || exit 0
      trap 'rm -f "$started.new"' EXIT
      dpkg-deb --fsys-tarfile {{ qmesh_package_copy | quote }} | tar -xO ./usr/bin/qmesh-gateway | install -D /dev/stdin "$started.new"
      if cmp -s "$started.new" "$started"; then exit 0; fi
      for file in "${files[@]}"; do
        runuser -u {{ qmesh_gateway_user | quote }} -- "$started.new" check "$file" || { echo "mend $file, and run this again" >&2 && status=1; }
      done
      exit $status
    executable: /bin/bash
  changed_when: false
