---
- name: Find the running hosts that have another build
  hosts: all
  become: true
  gather_facts: false
  tasks:
    - name: Compare
      ansible.builtin.import_role:
        name: qmesh
        tasks_from: compare

- name: Upgrade those one at a time, beginning with any that may be down, and stop at the first that does not come back
  hosts: qmesh_in_doubt:all:!qmesh_to_leave
  serial: "{{ qmesh_at_once | default(1) }}"
  any_errors_fatal: true
  become: true
  gather_facts: false
  tasks:
    - name: Upgrade
      ansible.builtin.import_role:
        name: qmesh
        tasks_from: upgrade

- name: Install qmesh on the rest, and bring each host's enrolment to the office
  hosts: all
  become: true
  gather_facts: false
  tasks:
    - name: Install
      ansible.builtin.import_role:
        name: qmesh
        tasks_from: rest
    - name: Enrol
      ansible.builtin.import_role:
        name: qmesh
        tasks_from: enrol
