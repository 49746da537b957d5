---
- name: Require one thing to install
  ansible.builtin.assert:
    that: (qmesh_package | length > 0) != (qmesh_binary | length > 0)
    fail_msg: set either qmesh_package or qmesh_binary
    quiet: true

- name: Ask
  ansible.builtin.import_tasks: ask.yml

- name: Copy the package
  ansible.builtin.copy:
    src: "{{ qmesh_build_path }}"
    dest: "{{ qmesh_package_copy }}"
    mode: "0644"
  register: qmesh_copied
  when: qmesh_package | length > 0

- name: Try the gateways' files
  ansible.builtin.import_tasks: try_gateways.yml
  when: qmesh_package | length > 0

- name: Compare the package with what is installed
  ansible.builtin.shell:
    cmd: |
      set -o pipefail
      [ "$(dpkg-query -W -f '${db:Status-Status} ${Version}' qmesh)" = "installed $(dpkg-deb -f {{ qmesh_package_copy }} Version)" ] &&
        dpkg-deb --fsys-tarfile {{ qmesh_package_copy }} | tar -xO ./usr/bin/qmesh | cmp -s - /usr/bin/qmesh
    executable: /bin/bash
  register: qmesh_installed
  check_mode: false
  changed_when: false
  failed_when: false
  when: qmesh_package | length > 0

- name: Compare the binary with what is installed
  ansible.builtin.copy:
    src: "{{ qmesh_build_path }}"
    dest: "{{ qmesh_command }}"
    mode: "0755"
  check_mode: true
  register: qmesh_placed
  when: qmesh_binary | length > 0

- name: Note what differs
  vars:
    qmesh_differs: "{{ qmesh_placed.changed if qmesh_binary else qmesh_installed.rc != 0 or (ansible_check_mode and qmesh_copied.changed) }}"
  ansible.builtin.set_fact:
    qmesh_to_install: "{{ qmesh_differs | bool }}"
    qmesh_outdated: "{{ qmesh_running and (qmesh_differs | bool or qmesh_process.stdout == 'stale') }}"
