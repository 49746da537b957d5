---
# It comes before the installation, so that a refusal leaves the machine as it was.
- name: Require that the package's gateway can shed by each gateway's file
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
        runuser -u {{ qmesh_gateway_user | quote }} -- "$started.new" convert "$file" >/dev/null || { echo "mend $file, and run this again" >&2 && status=1; }
      done
      exit $status
    executable: /bin/bash
  register: qmesh_tried
  changed_when: false

- name: Name the keys that the gateways' files lack
  ansible.builtin.debug:
    msg: "{{ qmesh_tried.stderr_lines }}"
  when: qmesh_tried.stderr | default('') | length > 0
