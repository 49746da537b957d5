---
- name: Give each host the signed manifests, start it, and check that it can vote
  hosts: all
  become: true
  gather_facts: false
  tasks:
    - name: Distribute
      ansible.builtin.import_role:
        name: qmesh
        tasks_from: distribute
    - name: Check
      ansible.builtin.import_role:
        name: qmesh
        tasks_from: check
