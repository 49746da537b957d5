---
- name: Stage a release beside the running one, and restart nothing
  hosts: all
  become: true
  gather_facts: false
  tasks:
    - name: Stage
      ansible.builtin.import_role:
        name: qmesh
        tasks_from: stage
