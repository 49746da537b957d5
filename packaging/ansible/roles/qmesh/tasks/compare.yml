---
- name: Examine
  ansible.builtin.import_tasks: examine.yml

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
