---
- name: Install qmesh, and bring each host's enrolment to the office
  hosts: all
  become: true
  gather_facts: false
  tasks:
    - name: Install
      ansible.builtin.import_role:
        name: qmesh
        tasks_from: install
    - name: Enrol
      ansible.builtin.import_role:
        name: qmesh
        tasks_from: enrol
