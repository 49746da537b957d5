---
- name: Ask
  ansible.builtin.import_tasks: ask.yml

- name: Look for the host's first manifest
  ansible.builtin.stat:
    path: "{{ qmesh_dir }}/manifests/000001.manifest"
    get_checksum: false
  register: qmesh_first

- name: Look at what a stopped host has missed
  when: not qmesh_running and qmesh_first.stat.exists and not ansible_check_mode
  block:
    - name: Copy the manifests
      ansible.builtin.copy:
        src: "{{ item }}"
        dest: "{{ qmesh_dir }}/incoming/"
        mode: "0644"
        directory_mode: "0755"
      loop: "{{ qmesh_signed }}"
      changed_when: false
    # The status gives the answer, since Ansible can lose the output in a stall.
    - name: Find another branch, a forced handover, or its own retirement or revocation
      ansible.builtin.shell:
        cmd: |
          hash_of() { {{ qmesh_run | map('quote') | join(' ') }} manifest show "$1" | sed -n '1s/.*hash //p'; }
          for file in {{ qmesh_dir | quote }}/incoming/*.manifest; do
            own={{ qmesh_dir | quote }}/manifests/"${file##*/}"
            if [ -e "$own" ]; then held=$own signed=$file; fi
          done
          if ! cmp -s "$held" "$signed" && [ "$(hash_of "$held")" != "$(hash_of "$signed")" ]; then
            echo "it is on another branch"
            rm -r {{ qmesh_dir | quote }}/incoming || exit 2
            exit 0
          fi
          for file in {{ qmesh_dir | quote }}/incoming/*.manifest; do
            if [ -n "$last" ] && ! cmp -s "$file" {{ qmesh_dir | quote }}/manifests/"${file##*/}"; then
              {{ qmesh_run | map('quote') | join(' ') }} manifest diff "$last" "$file"
            fi
            last=$file
          done | grep -e '^+ authority .*: HANDOVER FORCED' -e {{ ('^+ host "' + inventory_hostname + '" (re') | quote }}
          found=$?
          rm -r {{ qmesh_dir | quote }}/incoming || exit 2
          exit $found
      register: qmesh_missed
      failed_when: qmesh_missed.rc not in [0, 1]
      changed_when: false

# One that stays silent is given the new manifests as a new host is.
# The operator has stopped the old voters of a forced handover, which would vote on without it, and the hosts of a branch that is left.
- name: Start a stopped host on the manifests that it holds
  when: qmesh_missed is not skipped and qmesh_missed.rc == 1
  block:
    - name: Start the service
      ansible.builtin.command: # noqa: command-instead-of-module
        argv: [systemctl, start, --no-block, qmesh]
      when: qmesh_package | length > 0
      changed_when: true
    - name: Start a binary
      ansible.builtin.import_tasks: start.yml
    - name: Give it time to meet its neighbours
      ansible.builtin.command:
        argv: "{{ qmesh_run + ['status', '--ready'] }}"
      register: qmesh_woken
      until: qmesh_woken.rc == 0
      retries: 4
      delay: 2
      changed_when: false
      ignore_errors: true # noqa: ignore-errors
