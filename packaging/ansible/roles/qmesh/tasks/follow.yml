---
- name: Go no further than most of the hosts before have
  vars:
    qmesh_asked: "{{ qmesh_before | difference(groups.qmesh_accused | default([])) | map('extract', hostvars) | list }}"
  ansible.builtin.set_fact:
    qmesh_up_to: "{{ (qmesh_asked | map(attribute='qmesh_taken', default=0) | map('int') | sort)[(qmesh_asked | length - 1) // 2] }}"
  when: qmesh_asked | length > 0

- name: Require that they took any
  ansible.builtin.assert:
    that: qmesh_up_to | default(1) | int > 0
    fail_msg: "{{ inventory_hostname }} gets no manifest that most running hosts have not taken"
    quiet: true

- name: Distribute
  ansible.builtin.import_tasks: distribute.yml
