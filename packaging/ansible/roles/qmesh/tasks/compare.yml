---
- name: Examine
  ansible.builtin.import_tasks: examine.yml

- name: Refuse another build than the one that a manifest holds the host to
  when: qmesh_running and qmesh_process.stderr is search('held to [0-9a-f]{64}')
  block:
    - name: Hash the package's binary
      ansible.builtin.shell:
        cmd: set -o pipefail; dpkg-deb --fsys-tarfile {{ qmesh_package_copy }} | tar -xO ./usr/bin/qmesh | sha256sum
        executable: /bin/bash
      register: qmesh_package_hash
      check_mode: false
      changed_when: false
      when: qmesh_package | length > 0
    - name: Hash the binary
      ansible.builtin.command:
        argv: [sha256sum, "{{ qmesh_build_path }}"]
      delegate_to: localhost
      become: false
      register: qmesh_binary_hash
      check_mode: false
      changed_when: false
      when: qmesh_binary | length > 0
    - name: Require the build that runs
      ansible.builtin.assert:
        that: (qmesh_package_hash if qmesh_package else qmesh_binary_hash).stdout[:64] in qmesh_process.stderr
        fail_msg: "a manifest names the release that {{ inventory_hostname }} runs, so only a switch gives it another: see docs/upgrading.md"
        quiet: true

- name: Note whether any host must restart # noqa: run-once[task]
  ansible.builtin.set_fact:
    qmesh_upgrading: "{{ ansible_play_hosts | map('extract', hostvars, 'qmesh_outdated') | select | list | length > 0 }}"
  run_once: true

- name: Sort the hosts
  vars:
    qmesh_doubted: "{{ inventory_hostname in qmesh_not_back or (qmesh_upgrading and qmesh_running and not qmesh_answers) }}"
  ansible.builtin.group_by:
    key: "qmesh_{{ 'in_doubt' if qmesh_doubted | bool else 'to_upgrade' if qmesh_outdated else 'to_leave' }}"
  changed_when: false
  throttle: 1 # Or the hosts are upgraded in the order in which they finish this task.
