---
- name: Ask
  ansible.builtin.import_tasks: ask.yml

- name: Note whom it holds proofs against
  ansible.builtin.set_fact:
    qmesh_accuses: >-
      {{ (qmesh_status.stdout | from_json if qmesh_answers else {}).troubled | default([])
         | selectattr('state', 'in', ['STATE_CONFINED', 'STATE_REMOVED']) | map(attribute='name') | list }}

- name: Gather those # noqa: run-once[task]
  ansible.builtin.set_fact:
    qmesh_all_accused: "{{ ansible_play_hosts | map('extract', hostvars, 'qmesh_accuses') | flatten | unique }}"
  run_once: true

- name: Sort the hosts
  ansible.builtin.group_by:
    key: "qmesh_{{ 'accused' if inventory_hostname in qmesh_all_accused else 'trusted' }}"
  changed_when: false

- name: Sort them by whether they answer
  ansible.builtin.group_by:
    key: "qmesh_{{ 'answering' if qmesh_answers else 'silent' }}"
  changed_when: false

- name: Sort them by whether they reach most hosts
  vars:
    qmesh_view: "{{ qmesh_status.stdout | from_json if qmesh_answers else {} }}"
    qmesh_lost: "{{ qmesh_view.troubled | default([]) | selectattr('state', 'in', ['STATE_DOWN', 'STATE_CUT_OFF']) | list }}"
    qmesh_reaches: "{{ qmesh_view.informed | default(false) and 2 * (qmesh_lost | length) < qmesh_view.hosts }}"
  ansible.builtin.group_by:
    key: "qmesh_{{ 'in_touch' if qmesh_reaches | bool else 'apart' }}"
  changed_when: false
