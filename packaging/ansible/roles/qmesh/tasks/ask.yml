---
- name: Ask whether the host is running
  ansible.builtin.command:
    argv: "{{ qmesh_run + ['status', '--json', '--ready'] }}"
  register: qmesh_status
  check_mode: false
  changed_when: false
  failed_when: false

- name: Note the answer
  ansible.builtin.set_fact:
    qmesh_running: "{{ qmesh_status.stdout | default('') is match('[{]') }}"
