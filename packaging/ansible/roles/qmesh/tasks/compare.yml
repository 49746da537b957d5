---
- name: Require one thing to install
  ansible.builtin.assert:
    that: (qmesh_package | length > 0) != (qmesh_binary | length > 0)
    fail_msg: set either qmesh_package or qmesh_binary
    quiet: true

- name: Ask
  ansible.builtin.import_tasks: ask.yml

- name: Compare the build with the one that was last installed
  ansible.builtin.copy:
    src: "{{ [qmesh_here, qmesh_package or qmesh_binary] | path_join }}"
    dest: "{{ '/var/cache/qmesh.deb' if qmesh_package else qmesh_command }}"
    mode: "{{ '0644' if qmesh_package else '0755' }}"
  check_mode: true
  register: qmesh_build

- name: Sort the hosts
  ansible.builtin.group_by:
    key: "qmesh_{{ 'to_upgrade' if qmesh_running and qmesh_build.changed else 'to_leave' }}"
  changed_when: false
