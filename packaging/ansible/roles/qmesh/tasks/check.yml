---
# Status 3 is a host that answers and cannot vote. That will do for one that could not vote before its upgrade either.
- name: Wait until the host is able to vote
  vars:
    qmesh_will_do: "{{ [0] if qmesh_must_vote | default(true) else [0, 3] }}"
  ansible.builtin.command:
    argv: "{{ qmesh_run + ['status', '--ready'] }}"
  register: qmesh_ready
  until: qmesh_ready.rc in qmesh_will_do
  failed_when: qmesh_ready.rc not in qmesh_will_do
  retries: "{{ qmesh_ready_within_s | int // 2 }}"
  delay: 2
  changed_when: false
  check_mode: false
  when: qmesh_running or not ansible_check_mode # A dry run has started nothing.
