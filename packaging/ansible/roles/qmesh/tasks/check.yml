---
- name: Wait until the host is able to vote
  ansible.builtin.command:
    argv: "{{ qmesh_run + ['status', '--ready'] }}"
  register: qmesh_ready
  until: qmesh_ready.rc == 0
  retries: "{{ qmesh_ready_within_s | int // 2 }}"
  delay: 2
  changed_when: false
  check_mode: false
  when: qmesh_running or not ansible_check_mode # A dry run has started nothing.
