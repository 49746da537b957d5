---
- name: Start the binary
  ansible.builtin.command:
    argv: "{{ qmesh_start_binary }}"
  when: qmesh_package | length == 0
  changed_when: true
